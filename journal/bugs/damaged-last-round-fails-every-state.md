# A damaged last round failed every state of a continuous backup

- **Found by:** a lead of an independent test of the jobs. With the last `round-*.json` truncated, `verify` and `import` failed for every `--at`, although only the states from that round on need it.
- **Cause:** a reader opened the latest state first, and applied `--at` to that.
- **Fix:** it goes back to the last intact round if that does not end before `--at`. Otherwise it still fails, and names the last time that can be restored.
- **Test:** `TestTruncatedLastRoundsFailOnlyTheStatesThatNeedThem`.
- **Cost:** none for an intact backup.
