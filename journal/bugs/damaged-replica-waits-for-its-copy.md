# A damaged replica was not rebuilt, because its copy did not fit (partly open)

**Found by** an independent test of disk faults: one flipped bit on a node with 35 MiB above its reserve. The node stayed unready, kept
deleted values past `purge-after`, and received the snapshot three times a second.

**Cause:** the quarantined copy is uncompressed JSON Lines, and can need many times the stored size. The damaged segment cannot be rewritten, so
it keeps its epochs. Each failed attempt also left a link to the damaged file.

**Fix:** if the copy does not fit, the node links the block files and writes only the deltas. A failed attempt removes its links, and the node
refuses snapshots of that partition for 10 s.

Links keep a second copy for good, so a node below its reserve still waited. A node that already refuses puts may now give half of its reserve to the linked copy.

**Undone:** such a node once kept only the records that its snapshot lacked, in `*-differing.jsonl`. That [weakened the quarantine](full-disk-quarantine-omits-records.md).

**Still open:** a node waits as before if the snapshot or the linked copy does not fit. Quarantined data is never freed automatically, so taking the reserve would make
a cluster of three refuse every put. Clearing the old records before the snapshot has arrived could delete the only copy.

**Tests:** `TestQuarantineWithoutSpaceForACopyKeepsEveryRecord`, `TestQuarantineTakesHalfOfTheReserveOnlyIfTheNodeAlreadyRefusesPuts`, `TestReplicaBelowTheDiskReserveIsRebuiltAndQuarantinedWhole`,
and `TestDamagedReplicaOnAFullDiskGetsFewSnapshotsUntilItIsRebuilt` and `TestDamagedReplicaIsRebuiltWithoutSpaceForItsSnapshot`, which expect the open failures.

**Cost:** such a copy needs `salvage`, and can include deleted records. A repair starts up to 10 s after space is freed. A node that refuses puts can lose up to half of its reserve until the operator deletes the copy.
