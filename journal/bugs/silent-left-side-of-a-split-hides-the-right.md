# The silent left side of a recent split hid the right side

- **Found by:** an independent test of the restore marker. A Python scan of a tag returned 1,000 of 1,001 records and no error after a restore, in 7 of 16 runs.
- **Cause:** the gateway's client had the route from before the split. `FetchAvailableWatermarks` divided the range by its routes once, and reached the right side only after an answer
  of the left. So no partition answered, and none got a [restore marker](scan-misses-a-restore-of-an-unavailable-partition.md).
- **Fix:** while it waits, it divides the unanswered positions again every 100 ms, and queries each new start once.
- **Test:** `TestRightSideOfAnUnknownSplitAnswersWhileTheLeftIsSilent`.
- **Cost:** one more query for each such split.
