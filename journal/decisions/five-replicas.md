# Five replicas

## The problem

At 600 nodes, failures come in groups. A prototype placed partitions with the real planner, and failed 1% of the nodes at once:

| Placement | Some partition loses its quorum | It loses every replica |
| --- | --- | --- |
| Three replicas; after 120 replacements | 26%; 30% | 0.06%; 0.12% |
| Five replicas | 0.4% | Never in 500,000 trials |

Faster repair changes none of that. The prototype only raised the constant, so nobody knew which rules assumed three voters.

## The design

The setting reaches only the planner, the status, drains and the lease's membership. Everything else counts the voters of a descriptor, so a cluster in mid-change needs no special case.

| Option for the change | Outcome |
| --- | --- |
| One voter at a time, through the existing moves | Built first, since no format changed. A partition has four voters for one copy, and the loss of the zone with two of them then stops it. It remains for feature level 1, and for a partition that has four |
| Both voters in one joint configuration | Chosen; see below |
| Copy both, and promote them in turn | Shortens the window to two commits, and still needs two learners. Not built |
| Fewer partitions with five replicas, so that a node keeps its 16 to 32 replicas | Partitions never merge, so it would help only new clusters. Not built |

### Two replicas in one move

With three zones, four voters always have two in one zone, on the way down as well. A move now names a second replica, if it only adds or only removes. Both halves of the joint configuration, 1-1-1 and 2-2-1, survive any zone.
The zone tests for growing and for shrinking failed in 3 of 3 runs each with single steps.

- Both learners are copied at once. Each gets its own confirmation and its own witness bound, and the failure of either rolls the move back. The controller then avoids both targets for 20 s, since it does not learn which has failed.
- Raft takes any change of two members for a joint one, which it leaves by an entry of its own. So the group applies a change of two learners as two. Without that, the zone tests did not end.
- The search of the restart rules has four more scenarios, of up to 3.5 million states. They did not notice a fence that waits for only the first demoted replica, which takes a clone. A unit test covers that.

## What assumed three

I expected the restart rules and the standby to need the most work. Neither changed, because the system partition already had five voters, and the standby already counted half of the members.

| Code | With five voters | Now |
| --- | --- | --- |
| Pins of a cut | Two pins, which two failures lose. Two full disks refused a cut | Three pins, by each partition's own voters |
| Lease membership | Repairs waited until it survived one failure | Two; see below |
| Full disks | Three spacious nodes counted as a spare, and only one follower could be bypassed | As many nodes as voters, and any followers that a quorum can do without |
| Client | Three pending attempts. Two refusing nodes ended a probe, and two foreign addresses a call | Five attempts, and as many failures as the partition survives |
| Preload of a large value | Ended with the first follower, so the entry waited for the second | Ends with a quorum |
| Status and metrics | Three working voters looked healthy. A waiting replica brought the advice to recover, which then refuses | Both follow the setting. The advice is a repair while every partition serves |

## The lease

Seed 1072 of the first five-replica runs failed. A recovery had left three nodes, two more joined, and repair gave them every replica within 5 s, before they counted as members of the lease.
The status was healthy, and the loss of two of the first three stopped every node. Repairs now wait until the membership survives as many failures as the partitions.
`TestTwoFailuresJustAfterNewNodesHaveGotTheirReplicasEndNoLease` failed before.

Seed 1133 showed that the planner kept three system voters in zones of 3, 1 and 1 nodes, which is right only for three replicas.

## The recovery plan

The search with five voters and two elections broke the planner's invariant, which holds for three. It is figure 8 of the Raft paper, seen from a minority:

1. Node 1 leads term 1, and sends a put to node 2.
2. Node 3 wins term 2 with nodes 4 and 5, and appends an entry that nobody gets.
3. Node 2 wins term 3, and commits the put on nodes 2, 4 and 5. Those three are then lost.

Node 3 has the later term, so its log continues, although node 1 holds the acknowledged put. The same two logs arise if node 3 has committed its own entries, so no rule is right in both cases.
Preferring node 1 when node 3's entries hold no write would decide only an idle partition. So the case is in the fault model, and the search exempts exactly the puts that a later term has committed, and only with the quorum `lost`.
Node 1 keeps its log in quarantine and reports it. With a quorum present, one replica has the entry of term 3, and nothing is lost.

## The search of the restart rules

The three-voter scenarios with five voters did not end within 40 s each. Three reductions bring those of the default run to about 15 s together:

| Reduction | Effect |
| --- | --- |
| Only bare quorums elect | 1.11 million states become 0.66 million |
| The write and the restore are a prefix | 169,060 states |
| In scenarios with exclusions, only the two nodes that are later down get entries | From over 30 s to 72,814 states |

With `-deep`, an old disk and two elections take 73 million states. A clone during two exclusions did not end within 20 minutes, and is left to the simulation.

Two hand-made mutations tested them. Letting an excluded voter confirm the end of an exclusion was found. Letting any quorum answer beside one excluded voter was not found at first:
with five nodes the proof needs every witness, so the silent leader is awaited anyway. A scenario of six nodes finds it.

## Failover

On virtual time, with 1,000 puts/s on 5 nodes and 15 partitions, the slowest put in each of 30 runs took:

| Nodes fall silent | Median, s | Worst, s |
| --- | --- | --- |
| One, with three replicas | 0.35 | 0.40 |
| One, with five | 0.35 | 0.39 |
| Two, with five | 0.58 | 0.77 |

I expected split votes, since two active followers are ahead of two standbys and both campaign. No run shows their cost; each candidate draws another random term. The second failure costs about one more hedge delay of the client.

## The cost

On five one-core nodes in `night`, the median write takes [1.45 times the CPU](#measurements-with-five-replicas) of three replicas, and a CPU-second scans 0.68 times the records. In the two quiet pairs, write p99 beside scans rose by 0.5 and 0.9 ms, and stayed within 10 ms.
The first pair, marked †, had 2.7 and 9.3% stolen, and missed that target with both settings.

| Replicas | Syncs a write | Packets a write |
| --- | --- | --- |
| 3 | 0.50†; 0.50; 0.60 | 2.9†; 2.8; 2.8 |
| 5 | 1.12†; 1.13; 0.91 | 4.3†; 4.4; 4.1 |

## Measurements: with five replicas

[Measured commits](benchmark.md#measured-commits) gives the notation, and the default commit and hardware.

`night` with `--nodes 5 --keys 370000 --partial-passes --duration 15s --write-only-duration 10s --settle-timeout 4s --warm-up-duration 3s`, at `38c0dd9e`, alternating on a guest with 32 vCPUs.

| `--replicas` | µs a write | Thousand records per server CPU-second | Worst node's write p99 without scans, ms | With scans, ms |
| --- | --- | --- | --- | --- |
| 3 | 405†; 412; 411 | 211†; 260; 298 | 7.0†; 7.0; 6.9 | 14.5†; 9.0; 8.3 |
| 5 | 662†; 594; 499 | 133†; 201; 176 | 9.9†; 7.1; 7.3 | 22.3†; 9.4; 9.2 |

**Missed target:** the first pair, whose host was not quiet, exceeds 10 ms.
