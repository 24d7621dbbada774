# A copy exited 0 without a hold that was removed while it added or finished

- **Found by:** the copy model of `test/jobmodel`, with the seeds 2234238719 and 1138469856.
- **Cause:** without `--follow`, the last comparison of holds preceded their addition. A hold that was removed between a lost response and the retry stayed
  missing, because the destination deduplicates the retry. The digest in a finished lock was read after the comparison too, so it could certify a removal.
  And the last segment checked only the holds of the others.
- **Fix:** a comparison follows each change of holds, up to three times. The lock gets the digest of that comparison, and the last segment checks its own holds too.
  A removal after the last check still goes unnoticed, like one after the exit. So does one during the fourth addition, which only holds that keep changing need.
- **Test:** `TestCopyRestoresAHoldThatIsRemovedBeforeTheRetryOfItsAddition`, `TestLastSegmentNoticesAHoldThatIsRemovedBetweenTheLastComparisonAndTheFinish`.
- **Cost:** a pass that has added holds lists those of both clusters once more. That was not timed.
