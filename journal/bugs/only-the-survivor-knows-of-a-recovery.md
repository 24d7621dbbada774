# Only the survivor knew of a new recovery

**Found by** an independent test of [the check-in fix](check-in-misses-a-new-recovery.md).

**Symptom.** Three of five nodes had provisional losses, and a data partition was recovered before the system partition. The survivor failed at once. The replaced pair returned, reached the fifth node, and acknowledged puts that were lost.

**Cause.** The other nodes learn of the recovered route by later gossip, and a provisional loss refuses no node.

**Fix.** If the lost members are a quorum, in a cluster of five or more nodes, `partition recover` refuses a data partition while a loss is provisional.
Before it changes the partition, it also declares the losses at every node that has answered. Those store them, and refuse the pair from then on.

**Rejected.** Passing the route to the other nodes after the recovery leaves a gap between the two steps. A node also renews a lease by a confirmation, which carries no route.

**Test.** `TestReplacedMinorityServesNothingIfTheSurvivorFailsRightAfterTheRecovery`.

**Cost.** The undocumented order is refused. Such a recovery makes one more concurrent request to each node for each lost member.

**Limit.** A node that fails that request, or was down, learns the losses by gossip. It does not block the recovery, since a full disk would then do so.
