# A scan missed a restore that lost writes only in an unavailable partition

- **Found by:** a review of the rollback check. On seven nodes, both Go scans and the Python one returned 1,000 of 1,512 records and no error.
- **Cause:** no partition that had answered had a write after the snapshot, so all heads survived. [No read can show such a restore](scan-in-order-ignores-a-recovery.md#what-cannot-be-noticed).
- **Fix:** if a partition is silent, the scan, gateway or job sends an answering one a delete whose condition cannot hold, and records the new head (`WriteRestoreMarker`).
  A snapshot that lacks a write from before the scan lacks that entry too, and a restart keeps it.
- **Rejected:** failing whenever every node has restarted before a partition's first answer. That fails scans after a plain reboot.
- **Tests:** `TestHistoriesShowARestoreOfAPartitionThatWasUnavailable`, `TestFindRollbacksNamesARestoredPartitionThatWasUnavailable`,
  `TestScanInOrderReportsARestoreThatLosesWritesOnlyInAnUnavailablePartition`, `TestReaderFailsAfterARestoreOfAPartitionThatWasUnavailableAtItsStart`.
- **Cost:** one failed conditional write and at most 1 s (now 5 s outside a gateway), only beside a silent partition. Such a scan also reports a restore from before its start that has lost no record.
- **Still open:** no marker exists in a read-only cluster, for a Go client or job with the `read` role, if no partition of the range answers, if every partition that is tried is locked or takes no write in time, or if the cluster stops first.
  The marker's partition can also have a later snapshot than the silent one.
  `TestScanWithoutWriteAccessReportsARestoreThatLosesWritesOnlyInAnUnavailablePartition`, `TestScanReportsARestoreThatAffectsOnlyPartitionsThatHadNotAnswered`,
  `TestScanReportsARestoreBeforeAnyPartitionOfItsRangeHasAnswered`, `TestScanReportsARestoreIfThePartitionsForItsMarkerAreLocked`
  and `TestScanReportsARestoreIfThePartitionOfItsMarkerHasALaterSnapshot` expect those failures.

## Markers that were not written or not verified

An independent test of that fix found five more ways to 1,000 of about 1,070 records and no error.

| Reader | Cause | Fix | Test |
| --- | --- | --- | --- |
| Go `Scan`, first partition silent | It asked no other partition before its first page | It does after 3 s, if a probe of one succeeds | `TestScanInOrderReportsARestoreWhileItWaitsForItsFirstPartition` |
| `telwick scan` | Only a later page of the marker's partition verified it | `CheckUnanswered` at the end. `Check` would fail for the recovery of a finished interval, and need every partition | `TestParallelScanCommandFailsAfterARestoreWhileItWaitsForAPartition` |
| Python and HTTP, nodes start late | The verdict of a head outside the segment was optional | A history with the prefix `h2.` names the marker's head, and a restarted node needs its verdict | `TestRestartedNodeNeedsTheVerdictOfTheRestoreMarker` |
| Go `Scan`, nodes start late | The last page waited only 2 s | It waits for the marker's partition | `TestScanInOrderWaitsForTheVerdictOfItsRestoreMarker` |
| A scan of one tag | No random key has the tag's hash | The start of a partition or of the range is the key | `TestRestoreMarkerIsWrittenInsideATagThatSpansPartitions` |

**Cost.** A scan that wrote a marker can need that partition at its end, although it has finished it.
