# A Python scan did not notice a restore of every disk

**Found by** a search for other readers with the mistake of [the jobs](job-spans-a-restore.md).

**Symptom.** A scan resumed after a restore, and ended without an error or the records that had preceded it.

**Cause.** An HTTP page listed recoveries, and said nothing of its partition's history.

**Fix.** With the header `Telwick-History`, a page returns its head, and the gateway verifies the previous one. A checkpoint holds one for each segment.
It is a header because nodes of the previous release refuse unknown parameters. If the earlier partition does not answer in 1 s, the page returns the old head again.

**Test.** `test_scan_survives_a_restart_and_fails_after_a_restore`.

**Cost.** One small request inside the cluster for each page.

## A loss in another partition

**Symptom.** A restore went unnoticed if the partition that a segment had read last had lost no write. The HTTP examples had the same fault.

**Fix.** `/v1/histories` lists the heads of all partitions at the start, 64 in an entry, which bounds the work of one verification. A segment has its entries verified
before its last page, and the examples after theirs. Tokens and the requests for a page are unchanged.

**Tests.** The second case of the test above, `TestHistoriesShowARestoreThatLosesOneWriteOfManyPartitions`, and `TestExamplesResumeAfterAKill`.

**Cost.** One HTTP request at the start, which takes 2 s while a partition is unavailable, and one for each entry of a segment. Each is one small request to each of its
partitions, and none for a range of one partition. A checkpoint grows by about 35 bytes for each partition.

A partition that is unavailable at the start is [asked again](empty-histories-hide-a-restore.md).
