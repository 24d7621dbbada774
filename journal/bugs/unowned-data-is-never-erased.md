# Data that no replica owned was never erased

**Found by** an independent test of erasure.

| How it showed | Cause |
| --- | --- |
| After one repaired block file, a node kept deleted values for ever, even later ones | The intervals between its replicas still used the corrupt file. No replica was there to rebuild, so their rewrites always failed, and held the oldest epoch |
| After `partition recover`, the survivor kept the right side of a missed split | The store took those records for live ones |

**Fix:** a node clears the intervals that no replica, incoming snapshot or retained span covers: where maintenance reports damage, where a start finds
records, and everywhere when it is decommissioned. Readable records are quarantined first. The clearing compares the segments with those that it saw
without an owner, so it cannot delete a snapshot that has arrived since. A recovery itself now lists what it gives up as a retained span, which is
deleted once the node is known to be no member.

**Tests:** `TestCorruptFileThatNoReplicaOwnsIsDropped`, `TestStartQuarantinesRecordsThatNoReplicaOwns`, `TestUnownedSpanLeavesASnapshotThatArrivesAfterItsCapture`.

**Cost:** after a start, one background read of each interval between replicas.
