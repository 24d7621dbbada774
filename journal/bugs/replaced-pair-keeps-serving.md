# Two replaced replicas kept serving after a recovery

**Found by** an independent test of recovery with network namespaces. The guarantees admitted it.

**How it showed.** Two of five nodes were cut off, declared lost with `--force`, and replaced by `partition recover`. Through them, 50 of 50 gets were stale,
100 puts were acknowledged and later lost, and `/readyz` answered 200.

**Cause.** The two were still a quorum of the old configuration, and nothing made a node depend on any node outside its partitions.

**Fix.** A node holds a lease of 15 s, which each reply of the controller renews. Without a controller it polls up to 15 nodes every 7 s, and renews the lease unless more than half are
silent and are not one other zone. While the lease has expired, the node takes no Raft message. `partition recover` waits until 20 s after the survivor learned of the losses,
and refuses while it reaches a lost member. The rerun had no stale get and no acknowledged put.

**Tests.** `TestReplacedMinorityServesNothingAfterARecovery`, `TestRecoveryWaitsForTheLeasesOfALostQuorum`, `TestRecoveryIsRefusedWhileALostNodeAnswers`,
`TestMinorityIsNotReadyUntilItReachesHalfOfTheCluster`.

**Cost.** If more than half of the nodes and the system partition are down, the other partitions stop after 15 s too. The first recovery after a loss takes up to 20 s longer,
and each one 0.5 s longer if the lost nodes drop packets. The lease assumes that clocks run at about the same rate.

## Minorities that the first lease missed

The first case was known, and the others came from reading.

| Case | Cause | Fix | Test |
| --- | --- | --- | --- |
| The pair restarts while it is cut off | A process needed a lease only once it had held one | It starts without one | `TestReplacedMinorityServesNothingAfterItsRestart` |
| The pair has a quorum of the system partition | Any controller renewed leases | The controller's node polls all nodes every 3 s. From 4 s after it last reached half of them, it grants shorter leases, so all end within 19 s | `TestLeasesOfAMinorityWithTheControllerEndBeforeARecovery` |
| A sole voter | Its reads need no Raft message | They check the lease | `TestSoleVoterInAMinorityServesNoRead` |

Demanding answers at every start failed `TestTwoOfFiveNodesServeAfterAllHaveStoppedCleanly`. A process that has yet to reach half of the cluster therefore also counts closed ports.
An independent test then had a killed and replaced pair serve beside stopped nodes. Closed ports now count only after a clean stop with a lease, which the identity file records (`TestReplacedMinorityThatCrashedServesNothingBesideClosedPorts`).
That record was first a flag. An earlier release kept it, so it outlasted a rollback and a crash, as a review found. It now names the incarnation that stopped, which any start
supersedes (`TestReplacedMinorityThatCrashedAfterARollbackServesNothingBesideClosedPorts`).

**Cost.** A minority now also stops beside its controller, which then repairs nothing until the missing nodes return or are declared lost. A minority that starts while the other
machines are off or silent waits, and a restart no longer ends the wait. The controller's node makes one more call to each node every 3 s.
`TestPartitionWithAQuorumServesInAMinorityOfTheCluster` is the expected failure for the availability.

## Still open

| Case | Why | Expected failure |
| --- | --- | --- |
| The pair is half of the cluster or more, or all other nodes are one zone | Of three nodes, the pair sees exactly what it sees when the third is dead, and must then serve. No message distinguishes the two, so no protocol can. Of four, and beside a zone, the same holds for an outage that must not stop it | `TestReplacedMajorityServesNothingAfterARecovery`, `TestReplacedMinorityServesNothingIfTheOtherNodesAreOneZone` |
| The pair was half of the cluster, and the other side has since added nodes | No message of a join reaches the pair, so it sees the same as in the row above | `TestReplacedPairServesNothingAfterTheOtherSideHasAddedANode` |
| The pair stops cleanly before its lease expires, and starts while the other nodes' ports are closed to it | It sees what two nodes see that start first after a stop of every process, and those must serve | `TestReplacedMinorityThatStoppedWithALeaseServesNothingBesideClosedPorts` |
