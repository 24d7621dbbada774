# Three kinds of whole scan ended normally after a restore

**Found by** an independent test on real processes. After a restore of every disk, `ScanParallel` returned nil with 474 of 900 records,
`scan --limit 1000` exited 0 with 587, and a gRPC caller had no way to notice.

**Cause.** `ScanParallel` collected histories, and left their check to the caller. The command skipped the check of a small limit, to save a request to every partition. gRPC had no histories.

**Fix.** `ScanParallel` calls `FindRollbacks` once every page has arrived, and fails with a `RollbackError` whose checkpoint repeats the affected intervals.
A small limit has the check of `ScanPages`, which asks other partitions only if the scan lasts. gRPC has `ListHistories`, `VerifyHistory` and the history of a page, from the code that serves HTTP.

**Rejected.** A check after the last handler: that handler has by then stored a checkpoint whose `IsDone` is true, and a rerun would trust it. So the last page waits for the check.
A check of each page, as in `ScanPages`: it misses a loss in a finished interval, and a reader would wait for a witness while other intervals are available.

**Tests.** `TestParallelScanFailsAfterALossAndResumesFromItsError`, `TestParallelScanChecksACheckpointThatIsDone`, `TestParallelScanWithoutAnAnswerToItsCheckIsUnavailableAndResumes`,
`TestScanCommandWithASmallLimitFailsAfterARestoreOfEveryDisk`, `TestGRPCHistoriesShowARestoreOfEveryDisk`.

**Cost.** One more small request to each partition for each `ScanParallel`, and nothing for a page. The end of a scan needs every partition of its range, also those that it has read.
On three nodes with 128 partitions and four shared CPUs, these are the medians of four alternating runs:

| Scan | Before, ms | After, ms |
| --- | --- | --- |
| One tag | 0.7–1.0 | 1.1–1.5 |
| 1,000 records | 19–20 | 22–27 |
| 1.5 million records | 98–103 | 92–108 |
