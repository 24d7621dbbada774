# Undoing a start on the wrong directory on two nodes stopped healthy partitions

- **Found by:** an independent test of the operator's procedures. Two of five nodes started on empty directories, which stopped 9 of 30 partitions. After both restarted on the right ones, 9 or 10 other partitions stopped until one node ran on its wrong directory again.
- **Cause:** the balancer filled the two new nodes like any empty ones, and gave them two voters of one partition, while their `/readyz` advised a restart on the right directory.
- **Fix:** a node is *provisional* while another node that is not removed has its address. That also covers the seconds after the right directory returns, in which the wrong one is not yet seen as down. Balancing, zone separation and the replacement of a degraded replica leave a quorum on nodes that are not provisional. A repair prefers such a target.
- **Limit:** a repair still takes a provisional majority if the other targets are impaired or in a worse zone, or if there is none, as in a cluster of three. So does the relief of a full disk. A refusal would leave a partition on two disks after real replacements. A node whose former ID is fully rebuilt is an ordinary node, since nothing tells it from a new disk. The manual gives the order of restarts and the way back.
- **Test:** `TestUndoingTwoWrongDirectoriesRestoresEveryPartition`, `TestOptionalMovesKeepProvisionalNodesInAMinority`, `TestRepairUsesASecondProvisionalVoterOnlyWithoutAnotherHealthyTarget`. `TestRepairFinishesAfterTwoDisksAreReplacedTogether` guards real replacements in clusters of 3, 4 and 5.
- **Cost:** while two replacements are unfinished, bytes can stay uneven.
