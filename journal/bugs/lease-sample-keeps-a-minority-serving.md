# A minority of eight or more nodes kept serving after a recovery

**Found by** an independent test of the fix for [replaced replicas](replaced-pair-keeps-serving.md).

**How it showed.** 8 of 17 nodes were cut off. Two of them were declared lost with `--force` and replaced by `partition recover`, without being powered off.
Ten seconds later, one of the two returned an old value, and acknowledged a put that was lost.

**Cause.** In a cluster of more than 16 nodes, seven answers from a fixed sample of 15 renewed a node's lease. So did a sample whose silent nodes were one other zone.

**Fix.** A node always counts all nodes. Each gossip response says how long ago its sender reached every other node, so a sample of 15 conveys the whole cluster in a few rounds.
Polling all nodes instead would open a million connections among 1,000 nodes.

**Tests.** `TestLeaseExpiresInAMinorityThatHoldsHalfOfTheSample`. `TestSamplesRenewTheLeasesOfALargeMajorityWithoutAController` shows that 60 of 90 nodes need no poll of all.

**Cost.** About 8 bytes in a gossip response for each node that was reached in the last 15 s. No cluster above 90 nodes was run.
