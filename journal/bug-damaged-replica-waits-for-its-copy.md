# A damaged replica was not rebuilt, because its copy did not fit (partly open)

**Found by** an independent test of disk faults: one flipped bit on a node with 35 MiB above its reserve. The node stayed unready, kept
deleted values past `purge-after`, and received the snapshot three times a second.

**Cause:** the quarantined copy is uncompressed JSON Lines, and can need many times the stored size. The damaged segment cannot be rewritten, so
it keeps its epochs. Each failed attempt also left a link to the damaged file.

**Fix:** if the copy does not fit, the node links the block files and writes only the deltas. A failed attempt removes its links, and the node
refuses snapshots of that partition for 10 s.

Links keep a second copy for good, so a node below its reserve still waited. It now falls back to keeping the damaged files and the records that the staged snapshot
does not have with the same version and value. The others are no only copy: the same storage change installs them. On processes, with 190 MiB free and a reserve of
200 MiB, the replica was rebuilt and the deleted values left within 15 s. Before, neither had happened after 81 s.

**Still open:** a node waits as before if the snapshot or that difference does not fit. Quarantined data is never freed automatically, so taking the reserve would make
a cluster of three refuse every put. Clearing the old records before the snapshot has arrived could delete the only copy.

**Tests:** `TestQuarantineWithoutSpaceForACopyKeepsEveryRecord`, `TestQuarantineOfADifferenceKeepsWhatTheSnapshotLacks`, `TestReplicaOnAFullDiskIsRebuiltIfTheSnapshotHasAllItsRecords`,
and `TestDamagedReplicaOnAFullDiskGetsFewSnapshotsUntilItIsRebuilt` and `TestDamagedReplicaIsRebuiltWithoutSpaceForItsSnapshot`, which expect the open failures.

**Cost:** such a copy needs `salvage`, and can include deleted records. A repair starts up to 10 s after space is freed. The fallback reads both copies, and a node that refuses puts can lose up to half of its reserve to it.
