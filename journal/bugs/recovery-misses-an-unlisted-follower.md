# A recovery continued from a removed replica beside an unlisted follower

**Found by** a lead from an independent review of the recovery command.

**Symptom.** Two nodes that had joined while the survivor was down still served a partition, and the system partition was recovered without them. `--endpoints` named the follower of the two. `partition recover` rebuilt the partition from the removed replica, and did not refuse.

**Cause.** The check for unlisted successors read only the node's status, which omits a follower that knows its leader.

**Fix.** It also asks that node for its replica of each partition that is being recovered.

**Test.** `TestRecoveryRefusesBesideAnUnlistedFollowerOfAnUnnamedLeader`.

**Cost.** One more request for each such replica, only beside an unlisted node.

A follower of only an unknown right side [needed a further fix](recovery-misses-a-follower-of-an-unknown-right-side.md).
