# A fail-back erased writes, or exited 0 without them

- **Found by:** testers, who followed the guide beside an overlooked writer, after a pause of the new cluster, and twice.
- **Cause:** a copy refused a read-only destination, so the old cluster took writes until the lock. `wait $!` returned the exit code of a copy that had ended long before.
  Step 1 overwrote its own variable, and its loop never ended, or with jq 1.6 ended at a failure.
- **Fix:** `copy --lock-only` locks a read-only destination. A copy with `--overwrite` refuses the old cluster of a cut-over while that accepts writes.
  Both guides check that the copy still follows before they stop the writes, and end their loop when it exits.
- **Rejected:** writing under the lock while read-only, because a cut-over from that cluster relies on the mode.
- **Test:** `TestFailBackErasesNoWriteThatTheOldClusterHasAcknowledged`, `TestCutOverGuidesRefuseACopyThatHasEnded`.
- **Cost:** one more command in a fail-back.
