# A new Go client reports an old recovery after a cluster start (open)

**Found by** an independent test of the fix for [a missed recovery](scan-misses-a-recovery-before-its-first-page.md).

**Symptom.** The first `Scan` of a client that starts before the nodes fails with `ErrRolledBack` for a recovery that preceded it.

**Cause.** A replica has no stored age above the scan's wait if it was recovered, split or moved just before the stop, last ran an older build, or crashed before its store had the epoch.

**Status: the fix failed for these cases.** Stored ages cover the others. The recovery's wall-clock time and the client's first directory were rejected, because each can hide a real recovery.
Passing the age on in splits and snapshots was not tried.

**Test.** `TestScanOfANewClientIgnoresAnOldRecoveryAfterAClusterStart` expects the failure.
