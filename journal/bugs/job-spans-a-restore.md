# A job that spanned a restore of every disk exited 0

**Found by** an independent test of the jobs, and a review of the documented limits.

**Symptom.** If the application wrote before the job's next request, `import` exited 0 with 1,980 of 3,000 records in the cluster, and an export mixed two histories.

**Cause.** Jobs compared only version counters, which new writes raise again. Comparing heads fixed that, but an export's checkpoint kept only 256 of them.

**Fix.** `continuity.Monitor` has each head verified that a reply does not continue. An export now stores every head. Only the first checkpoint of a session and
its snapshots list them all, and the others list those that have changed: a checkpoint is written every second, and a resume reads the whole log.

**Tests.** `TestJobsThatSpanARestoreOfEveryDiskFail`, `TestLogKeepsEveryHeadAndRepeatsOnlyChangedOnes`.

**Cost.** One head for each partition in those checkpoints, and in the manifests of segments.
