# A recovery continued from a removed replica

- **Found by:** an independent test of recovery. A node was down while its replica moved away, and was the first to start after two others were destroyed. `partition recover` chose it, and the real voter later quarantined 100 of 200 records.
- **Cause:** the command demanded answers only from the members that the answering nodes knew of. Without a controller, their routes can be of any age.
- **Fix:** while the system partition has no leader, every node that is not lost must answer.
- **Test:** `TestRecoveryFromARemovedReplicaWaitsForTheNodeThatReplacedIt`.
- **Cost:** the operator must then start unrelated nodes too, or declare them lost.

## A successor that joined later

Found by reading. Node 3 stops, node 4 joins and replaces it, nodes 1 and 2 are destroyed, and node 3 starts. No directory of node 3 lists node 4, and node 4 does not call a lost node.

**If node 4 runs,** the command used only the first endpoint that answered, and recovered from node 3 although `--endpoints` named node 4.
While the system partition has no leader, it now also merges the directory of each endpoint that is no known node's address. The test is `TestRecoveryFindsASuccessorThatOnlyTheEndpointsName`.
Such an endpoint costs that command up to 3 s if it is silent. Real processes showed that too, and chose node 3 in none of 10 runs after the fix.
If only node 3 has heard of the losses and node 4 answers first, the command refuses until they are declared at node 4.

**If the successor has the address of a known node,** as after a new disk, that fix skipped it, and the status request named the former ID and was refused. An independent test of the fix read an overwritten value after the recovery.
The command now merges the directory at every endpoint and every known node's address at which no node has answered. The test is `TestRecoveryFindsASuccessorAtTheAddressOfAKnownNode`.
A recovery without a controller takes up to 3 s longer if one of those addresses is silent.

**If the successor starts after the system partition was recovered from node 3,** the command trusted that leader and asked no other address. The same test found that.
Each recovery now also asks those addresses, and refuses if a node that the directory lacks has a later descriptor of the interval. Merging would not help, since the two nodes no longer share a system partition.
The test is `TestRecoveryRefusesBesideASuccessorThatTheRecoveredSystemPartitionLacks`. The check runs beside the one for lost members that still run, and likewise takes an address that is silent for 0.5 s as down.
If the command takes its directory from the successor, it continues from that node and loses nothing, but the two nodes stay apart until the system partition is recovered there too.

**If node 4 does not answer, no fix is possible.** Compare the history in which node 3 stops at the same moment, and nodes 1 and 2 are destroyed before any node joins.
Node 3 has the same disk in both, receives no message in either, and the operator gives the same commands. In that history the recovery must succeed, so it also succeeds in this one.
The join and the move cannot leave a trace on node 3, since a repair must work while the replaced node is down.

Refusing beside a silent endpoint that is no known node would not remove the case, since endpoints need not name every node. It would also block a recovery beside another name of a destroyed node, or a replacement that has yet to start.
`TestRecoveryWaitsForAStoppedSuccessorThatNoRunningNodeKnows` is the expected failure.
