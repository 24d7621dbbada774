# False rollbacks after a restore undid a recovery

- **Found by:** an independent test of the clients. An open Go client reported rollbacks in a scan that started after the restore, during a stall.
- **Cause:** a cached route stands in for a silent partition, and it kept the epoch of the recovery that the client had already forgotten.
- **Fix:** `ListKnownWatermarks` omits forgotten recoveries. An accepted reply from before the recovery of its route also reloads the directory, which corrects the other partitions.
- **Test:** `TestScanIgnoresARecoveryThatAnEarlierRestoreHasUndone`, with and without a reload.
- **Cost:** one reload. A scan that starts before the client has had any such reply [still reports the rollback](false-rollback-of-an-idle-client.md).
