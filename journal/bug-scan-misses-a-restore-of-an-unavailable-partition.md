# A scan missed a restore that lost writes only in an unavailable partition

- **Found by:** a review of the rollback check. On seven nodes, both Go scans and the Python one returned 1,000 of 1,512 records and no error.
- **Cause:** no partition that had answered had a write after the snapshot, so all heads survived. [No read can show such a restore](bug-scan-in-order-ignores-a-recovery.md#what-cannot-be-noticed).
- **Fix:** if a partition is silent, the scan, gateway or job sends an answering one a delete whose condition cannot hold, and records the new head (`WriteRestoreMarker`).
  A snapshot that lacks a write from before the scan lacks that entry too, and a restart keeps it.
- **Rejected:** failing whenever every node has restarted before a partition's first answer. That fails scans after a plain reboot.
- **Tests:** `TestHistoriesShowARestoreOfAPartitionThatWasUnavailable`, `TestFindRollbacksNamesARestoredPartitionThatWasUnavailable`,
  `TestScanInOrderReportsARestoreThatLosesWritesOnlyInAnUnavailablePartition`, `TestReaderFailsAfterARestoreOfAPartitionThatWasUnavailableAtItsStart`.
- **Cost:** one failed conditional write and at most 1 s, only beside a silent partition. Such a scan also reports a restore from before its start that has lost no record.
- **Still open:** no marker exists in a read-only cluster, for a Go client or job with the `read` role, if no partition of the range answers, or if the cluster stops first.
  The marker's partition can also have a later snapshot than the silent one.
  `TestScanWithoutWriteAccessReportsARestoreThatLosesWritesOnlyInAnUnavailablePartition` and `TestScanReportsARestoreThatAffectsOnlyPartitionsThatHadNotAnswered` expect those failures.
