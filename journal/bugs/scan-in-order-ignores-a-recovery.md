# A Go scan in order did not report a recovery

**Found by** a search for other readers with the mistake of [`FindRollbacks`](find-rollbacks-misses-losses.md).

**Symptom.** `Scan` and `ScanPages` ended without an error after a recovery or a restore had lost records that they had not yet read.

**Cause.** They kept no state of the partitions from their start.

**Fix.** They compare the watermark and the head of each page with the earlier ones of its partition, and fail with `ErrRolledBack`. The first state of
the unread partitions is fetched in the background, 0.5 s after the first page, so a short scan sends no extra request. While the first page is late, only its
partition is queried.

**Rejected.** Fetching before the first page costs a request to every partition for a scan of ten records. The cached routes can be 25 s old, so comparing
with them would fail scans that start just after a recovery; they stand in only for partitions that do not answer within 2 s.

**Second path.** In an independent test of that fix, the cluster was silent during the one fetch, and a later restore went unnoticed: 8,811 of 10,000 records.
Partitions that have not answered are now asked again, with a backoff. A probe of one comes first, or the scan would exceed its 5 requests a second
(`TestScanInOrderBacksOffIfTheClusterStopsAfterItsFirstPage`).

**Tests.** `TestScanInOrderReportsARestoreOfAPartitionThatWasSilentAtItsStart`, `TestScanInOrderReportsALossInAnUnreadInterval`, `TestScanInOrderReportsTheRecoveryOfAPartitionThatItWaitsFor`,
`TestScanInOrderSucceedsUnlessUnreadRecordsAreLostDuringIt`, `TestShortScanQueriesNoOtherPartition`.

**Cost.** One request to each unread partition for a scan that outlasts the delay, and one for each change of a leader or split ahead of it.

## A loss before the first answer of a partition

**Symptom.** A recovery within the 0.5 s, or a restore of a cluster that stopped within them, counted as preceding the scan.

**Fix.** A reply says for how long its replica has had its recovery epoch, which needs no common clock. A recovery precedes the scan only if that
time reaches back to the start, or if the client knew it at the first answer. If a partition first answers over 1 s after that, the last page verifies the heads of all
partitions, finished ones too.

**Tests.** `TestScanInOrderReportsARecoveryJustAfterItsFirstPage`, `TestScanInOrderReportsARestoreJustAfterItsFirstPage`, `TestPageBoundsTheTimeOfARecovery`,
`TestScanInOrderIgnoresAKnownRecoveryOnANewReplica`.

**Cost.** A recovery that the client has yet to learn can fail a later scan once, if a newer replica answers. After a late answer, one more request to each partition,
for at most 2 s. A node of 195fd36 sends no such time.

## What cannot be noticed

By a scan that has written nothing: a restore that loses writes only in partitions which had not yet answered. Take two clusters with the same snapshot. One then takes a write in such a partition, and is
restored during the scan. The other takes none, and reboots. Both start from disks with the same records, histories and counters, so the scan gets the same answers,
and must fail both or neither. Asking every partition before the first record would leave only unavailable ones, and was rejected above.
`TestScanReportsARestoreThatAffectsOnlyPartitionsThatHadNotAnswered` expects that failure. A [restore marker](scan-misses-a-restore-of-an-unavailable-partition.md) makes the two clusters differ.
