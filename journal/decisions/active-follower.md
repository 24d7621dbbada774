# One active follower for a node's partitions

## Problem

Each partition made its slower follower the standby. So a leader's appends went to all its peers, and each node synced for several leaders.
[write-cycle.md](write-cycle.md) has the gain, which needs the cycle too. On seven nodes, a prototype took 228 µs a write with scattered replicas, and 209 where every partition had its leader's next node.

## Decision

A leader ranks followers by their node IDs, cyclically from its own, and makes as many active as a majority needs. That takes no message and no state, and holds for five voters.
If each partition has a replica on the node after its leader, every node is active for exactly one other.

A fixed order no longer avoids a slow or distant follower, so lateness must.

| When is a follower late? | Verdict |
| --- | --- |
| After a fixed time | With syncs of 2 ms on every node, all would be late |
| After a multiple of the median commit time | Not built. A distant follower would raise the median, and stay |
| **1.5 ms after twice the leader's own sync** | A write waits for that sync anyway, and equal disks cancel out. Twice, because the follower may have a sync running |

| For how long is it demoted? | Verdict |
| --- | --- |
| Until its replacement is late | Not built. One slow sync would break the ring for good |
| 20 ms, doubled if it is late again within 50 ms (`b0f3658c`) | On a noisy host, both followers were soon demoted nearly always. And by reasoning, under 20 requests a second a distant follower never relapsed in time, so each get paid the hedge |
| **20 ms, doubled by a late answer and multiplied by 0.8 by a timely one** | It grows if over a quarter are late, at any rate |

Where every follower is late, as between distant zones, all are active. That has the least latency, and costs the standby's saving of 6 to 12% of the CPU.

## A mistake

A merged append that had filled up was at first sent lazily, to save the standby a sync. Its last entry was not yet committed. If the active follower then stalled, the hedge had nothing left to
send, and the write waited 100 ms for the lazy acknowledgement. The test of a follower with a stalled store failed in one run of eight. Only committed entries are lazy now.

## The cost of a failure

On virtual time, with syncs of 0.3 ms, a silent follower or one with syncs of 10 ms delays at most 3% of the next second's writes, each by about 2 ms (`TestFailedActiveFollowerDelaysFewCyclesByOneHedge`).

`BenchmarkFollowerFailure` stops node 2 while node 1 takes 1,500 writes/s. On 4 CPUs of a busy guest, over 3 s before and after, in ms:

| | p99 before | p99 after | Longest after |
| --- | --- | --- | --- |
| Paused: 0.3.0 | 7.1; 10.0; 8.6 | 6.7; 11.9; 7.8 | 9; 30; 15 |
| Paused: now | 7.1; 7.8 | 6.8; 7.1 | 9; 12 |
| Killed: 0.3.0 | 7.2; 8.2; 9.2 | 7.8; 11.2; 8.3 | 12; 23; 13 |
| Killed: now | 8.0; 9.0; 7.5 | 8.0; 7.6; 6.8 | 12; 13; 9 |

The noise hides the cost. While the node is down, the third node is active for two leaders, and may sync twice a cycle.

## Measurements: on 20 nodes

[Measured commits](benchmark.md#measured-commits) gives the notation, and the default commit and hardware.

`night` with `--partial-passes --duration 20s --warm-up-duration 3s --write-only-duration 3s --settle-timeout 8s --directory /dev/shm`, at `8950b98`, alternating on a guest with 32 vCPUs.
The ratio of the medians is 0.92, against a target of 0.8.

| Nodes | Thousand records per server CPU-second | Worst node's write p99, ms | Packets a write |
| --- | --- | --- | --- |
| 3 | 181; 207; 181 | 7.8; 6.8; 7.4 | 3.8; 3.8; 3.7 |
| `--nodes 20 --keys 1480000` | 167; 155†; 202 | **10.8**; 11.2†; 8.8 | 4.6; 4.8; 4.4 |

**Missed target:** one of the two quiet runs on 20 nodes exceeds 10 ms.
