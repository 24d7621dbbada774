# A damaged replica was not rebuilt, because its copy did not fit (partly open)

**Found by** an independent test of disk faults: one flipped bit on a node with 35 MiB above its reserve. The node stayed unready, kept
deleted values past `purge-after`, and received the snapshot three times a second.

**Cause:** the quarantined copy is uncompressed JSON Lines, and can need many times the stored size. The damaged segment cannot be rewritten, so
it keeps its epochs. Each failed attempt also left a link to the damaged file.

**Fix:** if the copy does not fit, the node links the block files and writes only the deltas. A failed attempt removes its links, and the node
refuses snapshots of that partition for 10 s.

**Still open:** a node without space beside its reserve for the snapshot and the deltas waits as before. Quarantined data is never freed
automatically, so taking the reserve would make a cluster of three refuse every put.

**Tests:** `TestQuarantineWithoutSpaceForACopyKeepsEveryRecord`, and `TestDamagedReplicaOnAFullDiskGetsFewSnapshotsUntilItIsRebuilt`, which expects the open failure.

**Cost:** such a copy needs `salvage`, and can include deleted records. A repair starts up to 10 s after space is freed.
