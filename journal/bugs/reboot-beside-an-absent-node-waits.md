# Two intact replicas wait after a reboot beside an absent node (open)

**Found by** the independent check of the promises, and shown again in virtual time.

**Symptom.** All machines lose power and one does not boot. Its partitions refuse requests, although two intact replicas run.

**Cause.** After a reboot, an intact disk cannot be told from [a restored one](false-trust-loses-writes.md), so serving by default would lose writes in that history.
No automatic fix keeps both promises. `--trust-disk` ends the wait with no loss and no recovery.

**Tests.** `TestTwoIntactReplicasServeAfterAllMachinesReboot` expects the failure. `TestOneStartWithTrustedDisksEndsAWait` checks the remedy.
