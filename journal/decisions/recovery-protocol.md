# A recovery changes the timeline by a commit that a majority decides

**Problem.** `partition recover` ran in the operator's process, beside provisional losses that spread by gossip. Replaced nodes could still serve in five known ways: as half of the cluster,
beside one zone, beside closed ports, after a contact during the wait, and after the survivor failed. [The planner's entry](recovery-planner.md) shows why a recovery evicts every absent node.
This one is about getting all present nodes there, so that no failure leaves the cluster paused. [The steps](../../docs/restart-protocol.md#the-recovery-protocol) are in the docs.

## The first design had a counterexample

The prototype sealed each node under a ballot, stored the plan on all, and then activated them. A later command took over with a higher ballot, and **continued from the newest stored plan**:
its guard counted that plan's nodes. An exhaustive model held, in 5.5 million states, with two commands. With a third, it fails after 2,360 states:

1. Of five nodes, 1 to 3 seal. Only node 1 stores the plan.
2. A second command reaches 1 and 2. They are a majority of that plan, and activate.
3. A third reaches 3, 4 and 5. None has a plan, they are a majority of the cluster, and activate too.

| Option | Outcome |
| --- | --- |
| Guard by the plan's nodes and by the former membership | Safe. But each takeover evicts the node that failed, and waits another 20 s for its lease while all others are sealed. Plans also stack, because an aborted second plan must restore the first |
| Abort whenever no present node is active | The missing node may be active. It then has a higher timeline number than the cluster, and every node that meets it would set its data aside |
| **Decide commit or abort by one Paxos instance among the present nodes** | One more round. A node holds one plan, a failed node stays a member, and a takeover needs no wait |

That choice also removed the durable exclusion and the durable seal. As in two-phase commit, a node that has not stored its part may leave by itself, since the attempt can then never commit.
A restart is such a departure. A random ID for each seal keeps a delayed plan from matching a later seal. The cost: a restart during the 20 s repeats the attempt.

One case still blocks: half of the present nodes fail between the store and the decision. They could then usually renew no lease anyway. `--new-cluster-id` continues from there, and keeps the undecided
plan beneath its own, because an abort must not make a node forget a vote.

## Other choices

| Question | Chosen | Rejected |
| --- | --- | --- |
| When a node reopens its data | After the decision. The seal only stops the event loop | At the seal: a closed port cannot be told from a crash, the coordinator would have to outlive its instance, and a slow open would fail every attempt |
| How the protocol crosses timelines | Connections without a node identity, and a check in each handler | An exception in the handshake, which every other message would share |
| What a node stores | Its own part of the plan, and the [intervals that may have lost writes](../bugs/bystander-omits-a-recovery.md) | The whole plan: about 10 MB for each of 1,000 nodes (an estimate) |
| Who takes over | Groups of doubling size by rank, 0.5 s apart | All at once is quadratic. One at a time takes minutes behind a dead zone |
| Whom the second phase of a takeover asks | The nodes that answered the first | All: with a cut-off coordinator, each phase and the announcement waited 3 s, and the pause lasted 16 s instead of 13 s |
| A node returns during the wait | The attempt is undone | Evicting it, although it may hold the only copy of a write |

## The lease's membership

A lease counted node IDs that each node derived from its directory. That was unsafe for a recovery, since joins counted at once. It was also an outage: one machine whose disk was replaced twice was three of five
nodes, and its stop ended every lease. The membership is now a replicated value that changes jointly. The model finds a violation if a change is not confirmed, or if the lease or the guard uses only the new set.

Any set is then safe, so the choice is about availability alone:

| Rule for joined nodes | Fails for |
| --- | --- |
| Count each address once (a prototype) | Containers with new addresses |
| Count a node after some minutes | Added nodes that hold nothing, and stop together later |
| Count a node once it holds a replica | Containers that each live long enough to get one |
| Drop every member that is down | The guard: of three nodes, one that is down for a while leaves two members, and either can then renew alone |
| Count it once it holds a replica, in place of one member that is down | The simulation: the only node of a third zone was empty, so the present members were one zone, and one absent node of four needed a new cluster ID |
| **Count it after 5 s, in place of one member that is down, unless most members would then hold no data** | None of these |

A change needs a majority of the former set, which half of an even cluster never is. So it is also confirmed if the nodes that lack it hold no replica. The model has no data, and does not cover that rule.

## What the tests found

- The six containers then stopped the **system partition**: it grew to five voters when five IDs existed, and lost its quorum at four. It now grows only while five nodes are up.
- In the simulation, a rebuilt partition took no write for over 8 s, because its second replica waited behind the third replicas of others. Sole voters are now repaired first.
- After a recovery to one or two nodes, the repair finished within the 5 s before the new nodes counted. The cluster looked healthy, and the loss of a member then ended every lease, or made the guard refuse.
  Such a membership now grows at once, and before the repair. The first rule counted only nodes, and one of about 1,400 seeds then found the same with three:
  in the zones a, a and b, the node of b renews by itself. The rule now asks whether any one member does.
- One simulated seed in about 1,000 replaced a node of three, and 3 s later, after the repair, a second one. The membership still named the first, so one member of three ran, and every lease ended for good.
  The first guess was the rule that confirms a change. That rule is right: the two former disks may return, and could then recover as a majority of the former set beside the running nodes.
  The fault was the order. A set is now also short of redundancy if its running members do not survive one more failure, so it changes before the repair. That delays the repair by about 2 s.
- Another seed lost most members, and no quorum. The command ran while the last leases lasted, saw every partition serve, and changed nothing. It now also asks whether the nodes that answer can renew a lease.
- The simulation finds a recovery without its guard in 14 of 32 seeds. It found a node that forgets its stored plan in 0 of 32, and in 2 of 12 with more crashes during the protocol.
  It **never found** a coordinator that commits 1 s after a failed store (0 of 68 runs), so that planted bug was removed.
- The planner of moves panicked on a partition that the controller had just dropped.
- The model holds in 61 million states with `-deep`, and 6.8 million by default.
