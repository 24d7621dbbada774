# A copy with segments exited 0 with half of the records missing

- **Found by:** a tester, who recovered or restored the destination after one segment had finished. The other exited 0, also at a cut-over.
- **Cause:** each segment watched only its own interval, and a finished checkpoint could not run again.
- **Fix:** the last segment [verifies the heads of all others](finished-segment-is-lost-unnoticed.md), and the source against the history in their locks. A copy reports a restore to the job's record.
  While the job is unfinished, a finished segment resumes from its checkpoint, or without one continues the held lock that the loss has brought back.
- **Test:** `TestLastSegmentOfACopyNamesASegmentThatARecoveryHasLost`, `TestSegmentOfACopyNamesASegmentWhoseFinishARestoreHasErased`, `TestLastSegmentOfACopyNoticesThatTheSourceHasLostWritesOfAnother`.
- **Cost:** the last segment sends a few requests to every partition of both clusters, which lengthens the pause of a cut-over by those round trips.
