# A recovery continued from a removed replica beside an unlisted follower

**Found by** a lead from an independent review of the recovery command.

**Symptom.** Two nodes that had joined while the survivor was down still served a partition, and the system partition was recovered without them. `--endpoints` named the follower of the two. `partition recover` rebuilt the partition from the removed replica, and did not refuse.

**Cause.** The check for unlisted successors read only the node's status, which omits a follower that knows its leader.

**Fix.** It also asks that node for its replica of each partition that is being recovered.

**Test.** `TestRecoveryRefusesBesideAnUnlistedFollowerOfAnUnnamedLeader`.

**Cost.** One more request for each such replica, only beside an unlisted node.

**Limit**, by reading. A follower that holds only the right side of a split that no listed node knows is still missed. Name every node in `--endpoints`, as the manual says.
