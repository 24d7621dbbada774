# The example scans ignored recoveries and restores

**Found by** a search for other readers with the mistake of [`FindRollbacks`](find-rollbacks-misses-losses.md).

**Symptom.** Resumed after a recovery or a restore of every disk, the three programs exited 0 without the lost keys.

**Cause.** Their checkpoints held no state of the cluster from the start of the scan.

**Fix.** The Go program stores a checkpoint for `FindRollbacks`. The HTTP programs store the first `recoveries`, the last `history`, and
[those of all partitions](python-scan-misses-a-restore.md#a-loss-in-another-partition). A history now names its cluster, because another cluster reported it as a restore.

**Test.** `checkLossBetweenRuns` in `TestExamplesResumeAfterAKill`.

**Cost.** One more HTTP request, or up to three small requests to each partition in Go.
