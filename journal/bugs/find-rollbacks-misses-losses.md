# `FindRollbacks` missed losses in unread intervals, and restores under later writes

**Found by** an independent test of the Go client.

**Symptom.** A scan stopped after one page, and `partition recover` then lost 1,000 keys that preceded it. The resumed scan
returned nil, and 858 of those keys were in no interval of `FindRollbacks`. It also missed a restore of every disk once
new writes had raised the counters again.

**Cause.** A checkpoint had watermarks only of what the scan had read, and no heads.

**Fix.** `ScanParallel` first fetches the watermark of each partition in its range, keeps those of unread intervals, and
records heads, which `FindRollbacks` verifies. The checkpoint also stores `Unread` as it was issued, so that only an interval
which the caller has appended forgets its rollback.

**Tests.** `TestLossInAnUnreadIntervalIsNamedUntilItIsRepeated`, `TestRestoreIsNamedAlsoWhereTheCheckpointHasNoHistory`.

**Cost.** One request to each partition at the start, a delay of 2 s if one is unavailable, and heads and a second
list of intervals in a checkpoint. `FindRollbacks` needs every partition of the range.

## Above 256 partitions, and partitions that were silent at the start

**Symptom.** A restore went unnoticed if it lost writes only where the checkpoint had no head, or had one from after the restore.

**Cause.** A checkpoint kept 256 heads, because all of them would have been megabytes of JSON at 20,000 partitions. A silent partition was asked once.

**Fix.** A checkpoint packs every head. Silent partitions are asked again with a backoff, and the checkpoint lists them, so that a restore which shows
in any partition names them too. A digest of constant size cannot replace the heads: later writes change every head, and the check needs the old values.

**Failed attempt.** Repeating the whole query sent 20 requests a second without a quorum, against the 5 of `TestRequestRateWithoutQuorum`. It now waits until
the scan makes progress and one silent partition has answered a probe.

**Tests.** `TestRestoreThatLosesWritesOfOneOfManyPartitionsIsNamed`, `TestRestoreIsNamedForAPartitionThatWasSilentAtTheStart`, `TestCheckpointTakesAtMost40BytesForEachPartition`.

**Cost.** Up to 40 bytes of a checkpoint for each partition. Tokens are unchanged. An older client ignores the packed heads.

**What remains** is [a loss only in partitions that had not yet answered](scan-in-order-ignores-a-recovery.md#what-cannot-be-noticed).
