# After an outage of 2 s, a reversed copy reverted the live cluster

- **Found by:** a tester, who started `copy --overwrite` with swapped clusters while its source had no quorum. It exited 0, and undid 1,000 writes.
- **Cause:** `checkSourceLocks` discarded errors and had a timeout of 2 s, so no answer meant no lock. The tests repeated a dry run until the guard answered.
- **Fix:** the check needs an answer from every partition of the source, or of its segment once the job is admitted. It precedes each acquisition of the lock.
- **Test:** `TestReversedCopyIsRefusedAfterAnOutageOfItsSource`. The tests in `overwrite_test.go` now run their command once.
- **Cost:** a copy does not start or resume while a partition of its source is unavailable.
