# A restore marker was not written, or not verified

- **Found by:** leads of an independent test of the [restore marker](scan-misses-a-restore-of-an-unavailable-partition.md).
- **How it showed:** a partition was down at the start of a scan or job, and every disk was restored while that waited. It ended without an error and without the lost records.

| Cause | Fix | Test |
| --- | --- | --- |
| One random partition got one attempt of 1 s, which a lock, a failover or a slow sync defeated | Another partition is tried after a refusal or 250 ms, up to 16 within 5 s (1 s in a gateway) | `TestRestoreMarkerSkipsLockedPartitions`, `TestRestoreMarkerSkipsAPartitionWithoutALeader`, `TestRestoreMarkerWaitsForASlowSync` |
| `audit`, and `export` of a tag, checked only the partitions that they read | `CheckUsedUnanswered` | `TestAuditVerifiesARestoreMarkerOutsideItsHolds`, `TestExportVerifiesARestoreMarkerOutsideItsPrefix` |
| After `MarkUsed`, no reply counted as the first, so a repeated export of a tag ignored the restore in its checkpoint | A separate flag | The same export test |
| The segments of a tag's export did not check other partitions after their passes | The coordinator verifies the heads of every available partition | `TestSegmentedExportVerifiesARestoreMarkerOutsideItsPrefix` |

- **Cost,** only beside a silent partition: up to 16 refused writes with the `read` role or in a read-only cluster, and up to 5 s at the start if no partition takes writes.
  An audit or a tag's export that has read the silent partition needs that of the marker at its end. The coordinator of a tag's export always queries every partition once more.
- **Not changed:** after a restore of a source that loses only a marker, the next `copy` exits 2 and asks for `--overwrite`. A head counts failed conditions like
  any write, so the copy cannot tell that no record is lost, and the refusal destroys nothing.
- **Still open:** there is no marker if every partition that is tried is locked. `TestScanReportsARestoreIfThePartitionsForItsMarkerAreLocked` is expected to fail.
- **Rejected:** a lock change whose condition fails would also advance the head of a locked or read-only partition. But a reader would then write to the source of a cut-over.
