# A stopped replica that missed a split dropped the only readable copy of the right side

**Found by** an independent test with two damaged disks and one lost node. The right side had no quorum for good.

**Cause.** A replica stopped at its damage before it applied a split. The left side's snapshot then cleared its whole span, because damaged records were only quarantined.
The right side's only other replica had other damage, so it could send no snapshot, and it asked for patches by a partition ID that the first node never had.

**Fix.** Such a replica also retains its right sides, as a span from which no recovery continues. A node serves a patch by position, from a replica or a retained span, which keeps the hashes of its last writes.
The right side of a split inherits the marks of its files. Without them it demanded a peer with every write up to the split.

**Test.** `TestStoppedReplicaThatMissesASplitStillRepairsTheRightSide`.

**Cost.** 2 KiB of metadata for each retained span. The right side's records stay on the disk, beside their quarantined copy, until its snapshot arrives.
