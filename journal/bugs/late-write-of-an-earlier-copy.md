# A late write of an earlier copy undid newer values

- **Found by:** an independent test of the jobs, after [a report on TiCDC](https://github.com/pingcap/ticdc/issues/6045). The kernel sent a batch of an exited copy again 20 s late. The cut-over exited 0 with old values in 74 of 100 keys.
- **Cause:** the destination did not know which process owned it.
- **Fix:** each process locks the destination with a new generation, and a partition rejects the writes of any other. See [the design](../decisions/destination-lock.md).
- **Test:** `TestLateWriteOfAnEarlierProcessHasNoEffect`, `TestLockAdmitsOnlyItsGenerationInItsInterval`.
- **Cost:** a copy needs feature level 1 in its destination.
