# A Go scan missed a recovery before its first page

- **Found by:** an independent test of the clients. While the first partition was unavailable, the second was recovered. The scan returned 1,488 of 2,000 records and no error.
- **Cause:** the scan took the recoveries that the client knew at the first answer, however late, as preceding it. `ScanParallel` did the same during its first 2 s.
- **Fix:** both take them 0.5 s after the start at the latest (`recoveryBaseline`).
- **Tests:** `TestScanInOrderReportsARecoveryOfAnotherPartitionBeforeItsFirstPage`, `TestParallelScanReportsARecoveryWhileItWaitsForInitialWatermarks`.
- **Cost:** a new client that reaches no node for 0.5 s knows no recovery. An old one then fails its first scan if the replica has started since.
