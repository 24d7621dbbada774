# A Go scan missed a recovery before its first page

- **Found by:** an independent test of the clients. While the first partition was unavailable, the second was recovered. The scan returned 1,488 of 2,000 records and no error.
- **Cause:** the scan took the recoveries that the client knew at the first answer, however late, as preceding it. `ScanParallel` did the same during its first 2 s.
- **Fix:** both take them 0.5 s after the start at the latest (`recoveryBaseline`).
- **Tests:** `TestScanInOrderReportsARecoveryOfAnotherPartitionBeforeItsFirstPage`, `TestParallelScanReportsARecoveryWhileItWaitsForInitialWatermarks`.
- **Cost:** a new client that reaches no node for 0.5 s knows no recovery. See the next section.

## A false alarm after a restart

- **Found by:** an independent test of that fix. The first scan of a client that started before the nodes failed for a recovery of any age.
- **Cause:** a replica counted the age of its recovery from the start of its process.
- **Fix:** a node stores the time for which each replica has run with its recovery, whenever that has doubled (`recoveryAgeStore`). That is a lower bound of the age without any clock.
- **Rejected:** the recovery's time in the directory, which hides a real recovery if the client's clock is ahead. The client's first directory, which includes a recovery during the wait for it.
- **Test:** `TestRestartKeepsTheBoundOnTheTimeOfARecovery`.
- **Cost:** the file `recovery-ages`, which older nodes ignore, and a pass over the replicas every 10 s.
- **Still open:** [a replica without a stored age](false-rollback-without-a-recovery-age.md).

## Over HTTP

- **Cause:** the examples took the earlier recoveries from their first page, after any number of retries. The Python client waited up to a third of its timeout for that page.
- **Fix:** `/v1/histories` lists the recoveries that preceded the request, and the examples keep its first list. After 1 s, Python takes the page at the end of the order, which needs no partition.
- **Rejected:** that page for the examples. It has only the node's directory, which can lack a recovery that the partition itself reports.
- **Tests:** `TestExamplesResumeAfterAKill`, `test_start_of_a_scan_ignores_the_recoveries_of_a_late_first_page`.

## In jobs

- **Found by:** an independent test of that fix. `export` exited 0 with 1,488 of 2,000 records after a recovery 1.1 s into the job.
- **Cause:** `continuity.Start` took the answers of its first 2 s, and the routes after them, as the state at the start.
- **Fix:** it takes the routes first. They stand in for a silent partition, and for one whose recovery may follow the start.
- **Test:** `TestReaderFailsAfterARecoveryDuringItsInitialQueries`.
- **Cost:** a recovery that the directory still lacks at the start can fail the job. A node of 195fd36 gives no time, so its first answer counts as the start.

## In `copy` and `diff`

- **Found by:** an independent test of that fix. `copy` exited 0 with 1,488 of 2,000 records after a recovery 1.1 s into the job, and with `--overwrite --delete` deleted the other 512 from the destination.
- **Cause:** before `continuity.Start`, it waited 2 s for the locks of the silent partition, and for the destination. `diff` waited likewise for its second cluster, and `audit` for a title among its holds.
- **Fix:** these jobs record the routes and the time as soon as a cluster is connected (`RecordBaseline`).
- **Test:** `TestJobReportsARecoveryWhileItWaitsForItsSecondCluster`, `TestAuditReportsARecoveryWhileItChecksATitle`.
- **Cost:** none. A job starts, for each cluster, when that has first answered.
