# An idle Go client reports a restore that preceded its scan (open)

**Found by** an independent test of the clients; it remains of [an undone recovery](false-rollback-after-an-undone-recovery.md).

**Symptom.** A restore undoes a recovery that an open client knows. If the client's next scan starts during an outage, it fails with `ErrRolledBack`, although nothing was lost since its start.

**Cause.** The cached route stands in for a silent partition, and the first reply is from before its recovery.

**Status: impossible** with what the nodes report. The client gets the same replies if the restore follows the start of the scan, and must then report it. A restored node knows nothing of the recovery or of when it was undone.
Adding the time of each node's start to the replies was not tried.

**Test.** `TestScanIgnoresARecoveryThatARestoreHasUndoneWhileItsClientWasIdle` expects the failure.
