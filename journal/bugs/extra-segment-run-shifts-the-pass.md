# One extra run of a segment shifted every later pass (partly open)

[Job records](../decisions/job-record.md) have replaced this mechanism.

- **Found by:** an independent test of the shared record of segments. After a single retry of segment 1/2, valid jobs were refused and one deleted 180 keys under a limit of 100. An import into an empty cluster stopped halfway.
- **Cause:** a pass ended once every segment had finished. The extra run and the next job's segment 0 completed one, and that offset persisted.
- **Fix:** an import without a mode flag records no finish, so its segments stay started. For `--delete`, the controller decides when a new run starts:
  - Runs that are over 10 s closer to the previous job than to the new run were retries of that job. This does not apply after a refusal, or to a new segment that follows segment 0.
  - A segment that finished before segment 0 and runs again belongs to the job of that segment 0, unless the idle time before it is over 10 s longer than that before segment 0.
- **Rejected:** ending a pass at each start of segment 0 gives each retry of a refused job a new limit, and does not limit descending jobs. Summing each segment's latest run refuses valid jobs.
- **Still open:** no rule is exact without a job ID from the user. A trial of 1 and a job 0, 1 start with the same requests as a job 1, 0, so the trial's deletions count against the job.
  A trial of 0 and a job 1, 0 equal a job 0, 1 and the start of the next, so that job can exceed its limit.
  The same holds for [the records of an earlier import](refused-import-segments-write.md#open-the-records-of-an-earlier-import).
- **Test:** `TestEachJobOfAScheduleHasExactlyOneLimit`, `TestSegmentsFillAnEmptyClusterAfterATrialOfOne`.
  `TestJobIsSeparatedFromAnIncompleteOneBeforeIt` and `TestEverySegmentOfAnImportRefusesTheKeysOfAnEarlierImport` are expected to fail.
- **Also fixed:** the count of a trial of segment 0 expired in the middle of a later job, which reset it. A new run of segment 0 with deletions now renews it:
  `TestDeletionsOfSegmentZeroRenewAPassThatAnEarlierRunOpened`.
  A delayed request made a finished run count against the next job. It no longer restarts the run: `TestDelayedUpdateOfAFinishedRunDoesNotCountAgainstTheNextJob`.
- **Cost:** a finished pass stays stored until it expires. Descending jobs with no idle time between them count as ascending ones.
