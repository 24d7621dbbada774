# A missed split keeps the right side down while the left has no quorum (open)

**Found by** an independent test of histories under faults, on real processes.

**How it shows.** Node B is down while a partition on B, X and Y splits. The right side moves from Y to C. With X and Y down, B and C do not serve it. The return of X or Y ends that.

**Cause.** B's replica still has the whole span, so B refuses the right side's snapshot. Only a peer of the left side can shrink that span.

**Test.** `TestRightSideOfAMissedSplitServesWhileTheLeftHasNoQuorum` is an expected failure.

## The attempt that was undone

In commit 565872c, a replica that had refused such snapshots for 1 s without a quorum was *unloaded*: its span became a retained span, its log stayed, and each side then arrived by a snapshot.
The case served within 2 s, and 360 fresh simulation seeds passed. Independent tests of the change then found:

- With one restored disk and a forced loss after an unloading, the left side never served again, and `partition recover` refused it. An unloaded replica answers no fence, and takes no snapshot from before the split.
- After a rollback to `195fd36`, which drops that log, the left side waited for every voter.
- The log kept deleted values of the right side past `purge-after`.
- The bug remained if the left side's other voter was up but fenced.

The first is worse than the bug, which loses nothing and ends by itself. A new attempt must keep the replica able to answer fences, and wait for feature level 1.

| Other option | Outcome |
| --- | --- |
| Fetch the missing entries | Only the nodes that are down have them |
| Shrink the span, and apply entries only within it | A condition on a key of the right side enters the deduplication table, so replicas would diverge |
| Refuse moves while a voter is down | Stops a decommission or the relief of a full disk during any outage |
