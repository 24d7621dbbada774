# Only the survivor knows of a new recovery (open)

**Found by** an independent test of [the check-in fix](bug-check-in-misses-a-new-recovery.md).

**Symptom.** Three of five nodes had provisional losses, and a data partition was recovered before the system partition. The survivor failed at once. The replaced pair returned, reached the fifth node, and acknowledged puts that were lost.

**Cause**, by reading. The other nodes learn of the recovered route by later gossip, and a provisional loss refuses no node.

**Not tried.** The survivor could pass the route to every answering node, and save it, before it responds. Or the command could refuse that order.

**Test.** `TestReplacedMinorityServesNothingIfTheSurvivorFailsRightAfterTheRecovery` expects the failure.
