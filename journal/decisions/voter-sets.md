# Sets of voters, and a common follower

## Problem

Release 0.3.0 scatters the partitions of 600 nodes over 1,199 sets of voters. If 6 nodes fail at once, some partition loses its quorum 26% of the time, and 30% after 120 replacements.
With three voters, that chance follows the number of pairs of nodes that share a partition. Each leader also has 4.5 [active followers](active-follower.md), so few of its appends share a packet.

The figures below are from the planner's model, with 600 nodes in three zones and 3,600 partitions of nearly equal size. Each replaced node is repaired before its replacement joins.

## The first placement

| Option | Quorum lost | Verdict |
| --- | --- | --- |
| Disjoint groups of three | 4.9%, calculated | Not built. Leaderships could never leave a group, and two nodes would send a whole repair |
| One random set for each leader | 14%, calculated | Not built. Some nodes would be active for several leaders, and some for none |
| One common follower and scattered third replicas, as the write study proposed | 22% with two third replicas, calculated | Not built. It keeps most pairs |
| **A ring: each node leads one set, with the next two nodes** | 9.6% | The ranking by node ID then gives each leader one follower, so nodes need no new state |

The ring has a price. A dead node's repair has 4 senders instead of 9 to 12, and takes 3 rounds of moves instead of 2. After the elections, the busiest node leads 10 partitions instead of 7 to 9, where the mean is 6.
After growth from 667 to 1,000 nodes with 50,000 partitions, the worst node's count of leaderships is 14% from the mean, against 8% before. A surplus has fewer paths to spread along.

A cluster that is created at level 1 has a member of 0.3.0, which computes the scattered placement, so that one stays.

## Keeping it

| Each step added to the one above | Sets after 120 replacements | Quorum lost | Active followers |
| --- | --- | --- | --- |
| 0.3.0 | 2,195 | 30.2% | 4.4 |
| The ring | 1,487 | 20.5% | 2.4 |
| A balancing move prefers sets of one partition as its source, and an existing set as its result; and grouping of leaderships | 767 | 12.2% | 1.2 |

A repair spreads a node's 18 replicas over up to 18 targets, to stay within the tolerance of bytes. Each becomes a set of one partition. The replacement now collects exactly those.
The same preference in the choice of a repair's target changed nothing (703 sets against 704), and was removed.

A prototype also moved replicas only to restore the shape. It moved 64% of an upgraded cluster's bytes, so no such move exists: an upgraded cluster stays at 26%.

The ring exposed a waste in the balancer. While new nodes filled, overfull ones passed replicas to old nodes just below the mean, which passed them on. Growth by half moved 36.5% of the bytes.
Overfull nodes now wait for the underfull ones, which gives 33.1%, and 9.7% instead of 11.8% for growth by a tenth.

Five voters grow out of three greedily, so they have 1,073 sets where a ring would have 600: 0.33% against the scattered placement's 0.59%.

## Grouping leaderships

In that prototype, leaderships circled between the rule for balance and the rule for the common follower. Now both lower one cost: the squared loads, plus a harmonic sum over each node's active followers.
A single transfer between equal nodes raises the first term, so the planner searches breadth first for a chain or cycle of transfers. A scattered cluster goes from 4.5 active followers to 2.0 with about 4,000 transfers.
It cannot reach 1, because its sets have three partitions each, and a node leads six.

The property test for a fixed point failed at once, and also without grouping. A partition counted as hot only while its leader's scan rate was over twice the median, so its weight changed with each transfer.
Of 600 random clusters with steady, uneven scan rates, 92 never settled under the rule of 0.3.0. A weight now depends on no leader, and the threshold is twice the mean. All 600 settle.

Among 1,000 nodes with 6,000 scattered partitions, a settled plan takes 2.9 ms, and 3.3 ms with the search. With five voters it takes 5.4 and 24 ms. The controller searches once a minute, and every 5 s while that finds something.

## On processes

The same code ran with each placement, alternately, on 12 processes that shared 4 saturated vCPUs: `night` with `--nodes 12 --cores-per-node 0 --jobs 0 --read-rate 0 --write-rate 6000`.
The ring sent 2.9; 2.7; 3.1 packets a write against 3.9; 4.0; 3.6, and all six runs missed the latency gate. It took 8 to 9% less CPU in two pairs, and 24% more in the third, whose writes stalled for 1.5 s. Such a host cannot settle the CPU gain.

`38c0dd9e` then ran on 18 one-core nodes of an AMD EPYC guest with 32 vCPUs. For the placement of 0.3.0, its servers were built with `PlaceScattered` in `buildFirstDirectory`, and each run ended before the controller first groups leaderships.

```sh
telwick bench nightly --profile night --nodes 18 --keys 180000 --jobs 0 --read-rate 0 --write-rate 9000 --change-interval 0 \
    --age-share 0 --write-only-duration 0 --warm-up-duration 3s --duration 10s --settle-timeout 3s --server-binary BINARY
```

[The ring again sent a quarter fewer packets](#measurements-placement). In the only quiet pair it took 4% less CPU. It took 24 and 18% less in the others, where 27 and 4.2% were stolen from the scattered cluster, and 2.0 and 2.4% from the ring.

## Measurements: placement

[Measured commits](benchmark.md#measured-commits) gives the notation, and the default commit and hardware.

In the planner's model, 6 of 600 nodes fail at once. Cells are for a new cluster; and after 120 replacements.

```sh
go test ./internal/control/planner -run '^$' -bench FailureOfOnePercent
```

| Created by | Replicas | Sets of voters | Some quorum is lost, % | Active followers of a leader |
| --- | --- | --- | --- | --- |
| This release | 3 | 600; 767 | 9.6; 12.2 | 1.0; 1.2 |
| | 5 | 1,073; 1,537 | 0.33; 0.53 | 2.3; 2.9 |
| 0.3.0, then upgraded | 3 | 1,199; 1,384 | 26; 27 | 2.0; 2.2 |
| | 5 | 1,372; 1,647 | 0.59; 0.74 | 3.6; 3.9 |

`38c0dd9e` ran with each placement on 18 one-core nodes at 500 writes/s each, without scans. [The journal](#on-processes) has the command.

| Placement | Packets a write | µs a write | Worst node's write p99, ms |
| --- | --- | --- | --- |
| This release | 2.6†; 2.8†; 2.7 | 431†; 425†; 424 | 12.3†; 38.7†; 9.1 |
| 0.3.0 | 4.0†; 3.7†; 3.5 | 570†; 516†; 443 | 25.9†; 10.6†; **15.4** |

**Missed target:** five of the six runs exceed 10 ms, one of them on a quiet host.
