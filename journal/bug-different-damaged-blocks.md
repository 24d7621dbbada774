# Replicas with different damaged blocks do not repair each other (open)

**Found by** an independent test of disk faults. One disk was replaced, and the other two replicas each had one flipped bit, in different blocks.
The partition became unavailable, and `partition recover` refused. No answer was wrong.

**Cause:** a snapshot comes from one replica at one index, and fails at its first damaged block.

**Why it is not fixed:** no fix was attempted. It takes a fault on every replica, and a repair would need a new protocol that combines parts of
two replicas at the same index. In that test, `salvage` of both survivors and an import into a new cluster restored all 15,000 records.

**Test:** `TestReplicasWithDifferentDamagedBlocksRepairEachOther` expects the failure.
