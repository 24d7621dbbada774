# The right side of a lost split stayed unavailable, and no recovery was accepted

**Found by** an independent test of restored disks, in one run of eight.

**Symptom.** After a false `--trust-disk` had lost a split, the node with that split returned. Gets of the right side timed out, and `partition recover` answered "needs no recovery" for both sides.

**Cause.** The returning node's left replica was quarantined, or became a follower, before the node had reported it, so the directory got the right side only.
The leader looks for a newer descriptor of its own partition, and so never learned that its log is outdated.

**Fix.** A node that refuses a snapshot because of an overlap sends its replica's descriptor with the refusal, if that is newer. The leader then stops, and [the recovery](lost-split-drops-the-right-side.md) rebuilds both sides.

**Test.** `TestLostSplitIsRecoveredIfTheDirectoryHasOnlyItsRightSide`, which failed in 6 of 8 runs without this change.
A first version covered only a quarantined replica, and `TestRecoveryAfterALostSplitKeepsTheWritesOfATruncatedLog` then failed in 2 of 15 runs.

**Cost.** The left side stops until the recovery too, as it did in the other seven runs.
