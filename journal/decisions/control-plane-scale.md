# 50,000 partitions, and the restart of a zone

## Problem

The control plane had been measured with 20,000 partitions, before fences, exclusions and health reports existed, and never through the restart of a zone.
`test/benchmarks/controlplane` now restarts one zone and reboots another under a write load. [The measurements](#measurements-control-plane) are below.

With 200 nodes and 10,000 partitions, the unchanged code had three serving replicas 5 s after the start. Each cost below grows with the nodes or the partitions.

## What did not scale

| Cost | Evidence, with 1,000 nodes unless stated | Change | Gain |
| --- | --- | --- | --- |
| Each node's gateway decoded and polled a second directory, used or not | A heap profile among 200 nodes | It takes the node's directory at its first request | An idle node holds one directory, of about 35 MB |
| Three member messages for each descriptor | The largest item of the heap | Equal members are one message after a bootstrap or a load | 192 of about 520 bytes a descriptor, by their sizes |
| Each check-in made its recipients list all routes, in search of recoveries. Every check-in goes to the system partition's voters | 11% of node 1's CPU at the founding | The table notes whether it has seen a recovery | No pass in a cluster without one |
| Listing routes put each in a set | A tenth of a node's allocations | Only fragmented entries enter it | Not measured alone |
| The lineage built a map of all nodes and sorted them, four times a second | 9% of a node's CPU, and 12% of its allocations | Only responders and witnesses enter the map, and ranks replace the sort | `BenchmarkPlanDuringZoneOutage`: 1.07 to 1.19 ms before, 0.84 to 1.17 after, on a loaded machine |
| Each report of a fenced replica cloned the lineage record | 4% of a node's CPU | A shallow copy | Gone from the profile |
| A relay encoded the same routes for each node that lagged | 58% and 77% of one voter's CPU in two windows of a restart. As the controller, it counted as overloaded and gave up its role | Each route's encoding is kept | Below |

The first six went in together. Before them, with only the gateway's descriptors shared, `cluster init` had not finished after 2 minutes, and the run was stopped at 84 GB.
After them it took 44 s and 58 GB. Later runs took 63 to 131 s, with more work on the same cores.

## Encoding once

| Version | Exports, in CPU-seconds of the busiest voter over 40 s of a restart |
| --- | --- |
| Encode for each request | 5.2 |
| A map by partition ID in the relay, at `fb9635b` | 3.1, of which 1.7 were lookups |
| The encoding in the table's entry | Not profiled. The controller's worst 5 s were 22% and 21% of a core in two restarts that lacked CPU |

A benchmark with warm caches showed only 20 ms against 10 ms for 50,000 routes, and no difference between the last two. In the cluster, the time was cache misses.
The price is a slower first export from each node, which fills the cache: a new client's first read took 157 ms in the one run without it, and 216 to 276 ms with it.

Two options were not built. A longer log of deltas would send a restarted node every intermediate route. Spacing exports by their measured time would slow the top of the tree just when it is busy.

## Limits of one machine

- Linux groups processes by session before it applies `nice`. At `nice 19` in one session, 200 servers got 3 of 26 busy cores, reported slow disks on tmpfs, and did not settle.
  The later runs put each server in its own session, with a patch that is not in the tree. That starved the machine's other work instead.
- 1,000 idle nodes take 13 cores, and a zone's start puts 2,000 threads in the run queue. With about 20 cores, a restart and a reboot each took 35 s, and nearly every node reported overload and a slow disk.
- With about 16 or 17 cores, two restarts did not finish. In one, nodes accused each other of flapping, and there was no controller for 17 s.
  Both ran on the last version of the code, and the two that finished on the one before. Among 400 nodes the last version passes, so I blame the cores, without a run that proves it.
- The loss of a zone among 1,100 nodes gave no figure. The benchmark killed its nodes one after another, each exit waited for the saturated CPUs, and the run was stopped after 200 s. It now kills them at once.

Whether a cluster with CPU to spare on each node can enter such an overload is a question for separate machines.

## Two more restarts, with most of the machine

These ran the servers of `eef3501` in one scheduler group, with at least three quarters of the 32 cores. The zone's start still saturated the machine, with 1,400 threads in the run queue.

| | First | Second |
| --- | --- | --- |
| Every partition has three serving replicas, s | 125 | 94 |
| Controller, mean (worst 5 s), % of a core | 25 (50) | 23 (49) |
| CPU of a restarted node until its zone was ready, median (maximum), s | 2.6 (51) | 2.1 (35) |
| Puts without a result after 60 s, for lack of a leader | Over 1% of 33,487 | 3 of 30,412 |

The first run also missed 67 keys when it read them back. The benchmark then read the keys of failed puts too, so that proved nothing. It now reads only acknowledged keys, and the second run found all of them.

During the overload, 30 random nodes each got 2% of a core. Their profile was flat: about 25% garbage collection and allocation, 19% the event loop, 14% `lineage.Manager.advanceState`, 9% decoding replies and 8% applying directory updates.

Among 402 separate machines, with 2,400 partitions, a zone was fully replicated about 10 s after its reboot, and no write failed.

## The first nodes of a zone became everyone's witnesses

I guessed that the nodes with 35 s or more served directories to check-ins, or that the benchmark's polls of `/readyz` took the machine. `perf` over all processes refuted both: the whole benchmark used one core.

They were nodes 2 and 5, which the benchmark does not `nice`, and which are therefore the first of their zone to be up. 37 to 39% of their CPU was `lineage.Manager.advanceState`, and 22% the event loop's sends.
Every node with a silent peer spreads its witness candidates evenly over the zones. While the directory listed only a few nodes of the zone as up, all 667 survivors stored stamps on those few and polled them four times a second.
Each stamp clones and saves the whole record, and stamps stay for ever. The next nodes to be up got the same load, with an ordinary share of the CPUs. The choice does not depend on sharing a machine.

| Option | Outcome |
| --- | --- |
| Consider only the next 12 nodes of each zone, down or not | Where the IDs of a zone are consecutive, all other nodes have the same 12 |
| Take only peers from other zones | A node with few peers then has most witnesses in its own zone, and waits after that zone's reboot |
| **Skip the non-peers of another zone while most of them are down, if the own zone has 12 candidates** | Chosen. An exclusion is still possible, and a smaller cluster chooses as before |

Two more changes came from the same profile:

| Change | Gain by itself |
| --- | --- |
| The relay's stall timeout is 5 ms a node, and at least the former 700 ms. Up to 300 nodes a second left parents that were only slow, and ended at the top of the tree | Switched on during an overload, it took the controller from about 33% to 24%. In a restart, the controller's exports fell from 1,110 to 503 and 373. The restart's time did not change. A silent parent still fails by its pings, after 2 s; one that only lags now costs 5 s among 1,000 nodes |
| An exclusion whose witnesses equal the newly chosen ones skips its checks | `BenchmarkPlanDuringZoneOutage`: 1.39 to 1.70 ms before, 0.28 to 0.32 after. The checks were 4% of a survivor's CPU |

A temporary build switched the witness rule and the timeout at run time. The four runs on 30 CPUs followed each other in one cluster, before its leaders were even again. Each other run had a new cluster.

| CPUs; cores that the servers got | Witness rule | Timeout | Zone ready; replicated, s | Busiest restarted node, CPU-s | Largest lineage record, kB | Stalled watches | Slowest put, s |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 30, beside 8 simulations; 18 to 19 | Old | Old | 3 nodes not ready after 128; not replicated after 169 | 60 | 13 | About 300 a second | |
| 30; 28 | New | New | 30; 31 | 4.0 | 2.3 | 109 | 12 |
| 30; 25 to 28 | New | New | 45; 46 | 5.2 | 2.4 | 554 | 17 |
| 30; 25 to 27 | New | Old | 40; 40 | 5.4 | 2.8 | 5,465 | 18 |
| 30; 27 | Old | Old | 33; 39 | 15 | 15 | 5,526 | 17 |
| 20; 19 | New | New | 55; 62 | 5.5 | 2.6 | | 31 |
| 20; 19 | Old | Old | 72; 79 | 21 | 13 | | 41 |

No put failed in the six that finished. Only the run of 62 s had the skipped checks.
So the hot nodes are gone, but **with 25 cores or more the restart is no faster**, and at 19 one pair of runs shows a fifth less. The first row's conditions were not repeated on the new code.
Starting and initializing the cluster took 41 to 53 s in four runs with both changes. Without them it took 145 s beside the simulations, and timed out after 2 minutes in a run whose other load I did not record.

The rest is the machine. A restarted node needs about 1 s of CPU, and gets 3% of a core, with 1,300 threads in the run queue, under 1 idle core and under 1 stolen. That is 33 s, and 53 s at 1.9%.
Beside other work at `nice 0`, the servers get only what is left, which probably explains the 94 and 125 s. The fast runs above had one scheduler group and `5a866ab`, so neither is the cause.

## Left as it is

- For about five minutes, another test's script reached one of the 1,000-node clusters by a port collision, probably that of the full benchmark. It wrote 2,000 keys and made two scans. That run has not been repeated.
- The controller's peaks of 40 to 47% have a flat profile: 10 to 18% garbage collection, 11% exports, 9 to 16% planning and up to 11% its own lineage. Its node is also a relay, and gets every check-in.
- In one reboot, a lineage record still reached 4.6 kB, four times the median. The restarting nodes probably choose the first nodes of their own zone that the directory lists as up.
- The repair of a zone among 1,100 nodes made 673 moves in 90 s, and 46 in the first 55. It is not profiled. The first guess, that overloaded nodes leave no targets, is wrong: a repair only ranks them last. By the code, a plan that takes 0.7 s on a starved process is followed by a pause of 10 s, and starts at most 150 moves, which fits the count.
- Saving a peer's incarnation clones, compares and writes an identity file of 55 kB. That is 4% of a survivor's CPU during the zone's start.
- Leaders return to a restarted zone at up to 150 a second, so 16,700 take minutes. No request waits for that.
- Moves of empty partitions ran at 30 to 55 a second beside other work, at 120 in the latest run, and at 140 in the first release's run. The likely cause is that the pause after a plan is 15 times its wall time, which grows with the partitions and on busy cores.
- While leaders move, `cluster status` shows a few partitions as unavailable. Its nodes answer at different times, so probably neither claims the leadership.

## The lease, and the repair of a zone among 1,000 nodes

These runs had 6,000 partitions, on 32 cores. Each figure is one run.

| Cost | Evidence | Change | Result |
| --- | --- | --- | --- |
| The controller's node polled every node each 3 s | It took 11.1% of a core at idle, on a host that also slowed the other nodes from 1.4 to 1.8%. Polls were the largest item of a profile | It polls √n delegates, which poll their groups | 6.7% |
| Each node of a zone that was alone dialled every other node twice | It took 5.9% of a core among 400 nodes, and 1.3% among 51. When the other zones resumed, 5 of 181 puts failed, and none among 51 | No poll of all nodes if the sample's contacts show a clear minority | On virtual time, at most 3 of 30 such nodes poll all, instead of 30 |
| A plan took 150 ms, was followed by 15 times that, and started 150 moves | The repair took 121 s, often with no move in progress | A plan's actions keep starting until the next plan | Not measured at this size |
| Each survivor passed over all nodes twice for each excluded peer | 18% of the controller's process during the repair | One pass selects the few nodes that matter | `BenchmarkPlanWithKeptWitnesses`: from 679 to 177 µs |

The second change did not remove the failed puts. On a machine that other work kept 70% busy, a node of the zone took 2.8% of a core, and 5 of 182 puts failed again. The resumed nodes' own handshakes may saturate the machine; that is not profiled.

On that busy machine, a repair among 240 nodes made only about 20 moves a second. Among 60, over half of the moves went to the three nodes that the benchmark does not `nice`, probably because the starved ones counted as impaired.

Counting reports as contacts would need no poll at all. It was not built: a report can be delayed for any time, so it counts only from the previous response, and leases would start 4 to 8 s old.

**The unavailable partition was the status.** On virtual time, with 12 nodes and delayed packets, 4 of 5 repairs listed a partition without a leader, while no put took a second.
Nodes answer at different times, so both ends of a leadership transfer can answer as followers. The status now asks the voters of such a partition again, and 20 of 20 repairs listed none.

With a `dead-after` of 10 s, the first nodes of the zone were repaired at once, because the others did not yet count as down. Nodes that have been silent for half of that timeout now count toward a mass failure.

## Measurements: control plane

[Measured commits](benchmark.md#measured-commits) gives the notation, and the default commit and hardware.

The targets are at most 25% of a core for the controller's process, 5% for an idle node, and 2 s until every node has a routing change.

```sh
TMPDIR=/dev/shm go test ./test/benchmarks/controlplane -bench . -timeout 0 -nodes 1000 -partitions 50000 -gc-percent 50 -add-nodes 100 -max-move-time 90s
```

All processes ran on one guest, without TLS or data. 1,000 nodes ran `8aad4ec` once, on 30 CPUs beside some other work. They take about 80 GB, and 13 cores when idle.
400 nodes ran `5a866ab`, without `-gc-percent` and each in its own scheduler group.

| Nodes; partitions | 400; 20,000 | 1,000; 50,000 |
| --- | --- | --- |
| Idle controller, % of a core | 5.7; 5.5 | 7.4 |
| Idle node, median (maximum), % of a core | 1.4 (2.1); 1.3 (2.1) | 1.3 (1.9) |
| A routing change reaches every node, median (maximum), s | 0.2 (0.3); 0.2 (0.3) | 0.3 (0.9) |
| A new client's first read, median, ms | 78; 238 | 187 |
| Controller in the first 90 s of adding 10% more nodes, mean (worst 5 s), % | 11 (18) | 17 (19) |
| The same while repairing a lost zone | 15 (21) | **29 (53)** |

For a restart, one zone of three is killed, and all its processes start at once after 15 s. A reboot takes the controller's zone, and also removes the boot markers. A client writes 100 new keys a second,
and reads them all back. Times count from the start of the processes. One run each:

| | Restart, 400 | Reboot, 400 | Restart, 1,000 | Reboot, 1,000 |
| --- | --- | --- | --- | --- |
| Every partition has three serving replicas, s | 11 | 21 | 58 | 43 |
| Cores until then: used by the servers; idle; stolen | | | 24; 2.8; 0.8 | 26; 0.4; 0.2 |
| CPU of a restarted node until its zone is ready, median (maximum), s | | | 1.2 (7.0) | 1.1 (5.5) |
| Leaders are even again, s | 90 | 98 | 196 | 196 |
| Controller, mean (worst 5 s), % of a core | 15 (20) | 17 (**35**) | 18 (**41**) | 20 (**47**) |
| Keys read back, of those written | All 10,660 | All 10,630 | All 21,457 | All 21,451 |
| Put, p99 (maximum), s | 0.7 (3.1) | 1.5 (12.4) | 5.0 (23.6) | 5.8 (23.5) |

No put failed. A zone's start saturates the machine, and leaves each of 1,000 nodes under 3% of a core, so these times are mostly waits for a CPU. On 20 CPUs, a restart took 62 s and the slowest put 31 s.

**Missed:** among 1,000 nodes, the controller exceeds 25% for 30 to 45 s of a restart, and on average while it repairs a zone. That repair finished only 673 of 50,010 moves in its first 90 s.
[The journal](control-plane-scale.md) has the profiles and further runs.

With `-partitions 6000 -add-nodes 0 -zone-downtime 0`, one run of `eb21240f` on 32 cores had an idle controller of 6.7%, against a target of 8%. A lost zone was repaired **121 s** after its repair began, against 120 s. That precedes a change of the moves' pacing.

In `BenchmarkClientFleet`, 2,000 clients with TLS cost **16%** more CPU than one, against a target of 15%, and the p99 after a node's restart was 5.8 ms. [A busy machine](client-fleet.md) gave up to 38% and 954 ms.

**Missed:** in `BenchmarkControllerOutage -outage-nodes 400`, 5 of 182 puts exceeded their 5 s after two zones resumed, on 32 busy cores. With 51 nodes on 4 cores, none did.
