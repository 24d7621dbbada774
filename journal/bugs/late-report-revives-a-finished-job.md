# A finished job stayed in the job list

- **Found by:** one failure of `TestEveryKindOfJobObeysCancelAndSetRate` on a busy machine. A finished export was still listed.
- **Cause:** found by reading. A periodic report that the process had abandoned can arrive after its last one, and the registry kept whichever came later.
  A last report that takes over 0.5 s would look the same.
- **Fix:** the registry keeps the report of a finished process, and `SelectLatest` prefers it among the reports of several nodes.
- **Test:** `TestLateReportDoesNotReviveAFinishedJob`.
- **Cost:** none.
