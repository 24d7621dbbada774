# Writes at a night's rate

> **Partly superseded** by [write-cycle](write-cycle.md) and [active-follower](active-follower.md). A cycle replaces the sync interval. The standby remains.

## Problem

At 500 client writes/s a node, a write cost 540 to 690 µs over three servers, against 36 µs at the peak. In a second, a one-core node made 2,570 polls, 1,720 sends,
1,620 receives and 390 syncs. The profile was flat: the sync thread 18%, sends 13%, reads 12%, the scheduler 11%, Raft 11%, and rewrites 15%. Nearly all of it is
proportional to packets or syncs, each of which finds cold caches. The least that a majority needs is 4 packets a write, and one sync a node in each interval that latency allows.

"Quiet" below is an idle 32-vCPU guest with alternating runs. "Side by side" is two clusters at once on an 8-vCPU guest, one run each, because that guest's speed changed by
half between runs. Unless stated, there are three one-core nodes with TLS, 1 Gbit/s links and one disk, 1,500 writes/s and 150 gets/s.

## Kept

| Change | Effect by itself |
| --- | --- |
| A standby follower | 5.35 → 4.18 packets a write at an interval of 2 ms, without gets. The run was too noisy for its CPU |
| The leader chooses the sync interval from its p99, up to 5 ms | From 2 to 4 ms: 0.94 → 0.54 syncs and 4.18 → 3.49 packets. With the row above, 557 → 395 µs (one run each) |
| The loop waits on a timer descriptor, on one core | 424 → 395 µs, one run each and within the noise. The runtime's timer stretched an interval of 4 ms by about 0.5 ms |
| Handoffs go through an event descriptor, on several cores | Two cores: 20.1 → 15.9 wakeups a write, and 867 → 604 µs (one run each; the host was busier for the first) |
| Raw system calls while pages are served | The runtime's monitor thread, as a share of the paced profile: 6.9, 4.2, 6.0% → 2.8, 2.4, 2.1% |

[write-path.md](write-path.md) dropped an earlier standby, which still acknowledged after each sync. Now an append says whether anything waits for it, the
appends of a tick are merged, and read barriers skip the standby too. A script also showed that Raft follows each heartbeat with an empty append, which now causes no packet.

The standby has a price besides latency. The third copy of a write is up to 0.15 s late, which matters only if both other disks are lost within that time.

`025e658` against `f2896e8`, which has the first four rows; quiet, random values, 8 s:

| | Before | After |
| --- | --- | --- |
| One core: µs a write | 687; 686; 696 | **499; 463; 471** |
| Wakeups; syncs; packets a write | 8.3; 0.90; 6.1 | 5.5; 0.46; 3.7 |
| Write p50; p99, ms | 2.3; 5.5, 4.6, 4.5 | 4.2; 7.8, 7.1, 6.9 |
| Two cores: µs a write | 819; 803; 1,004 | 833; 846; 877 |
| Wakeups; syncs; packets a write | 15.7; 0.91; 6.1 | 14.9; 2.41; 7.0 |
| Write p50; p99, ms | 2.3; 3.9, 3.8, 4.5 | **1.2; 2.2, 2.3, 2.5** |

A node with an idle core spends the whole gain on latency, by design.

| Quiet, before and after | Cores a node | Write p99, ms |
| --- | --- | --- |
| 16 nodes on one disk, at `f2896e8` | 0.39; 0.37; 0.35 → **0.25; 0.24; 0.24** | 8.3; 6.3; 5.9 → 10.2; 10.1; 10.1 |
| The same at `6a4f6d3`, which also has other work, such as earlier rewrites | 0.42; 0.35; 0.36 → 0.36; 0.42; 0.36 | 9.3; 5.6; 5.9 → **11.1; 21.0; 17.8** |
| Four cores, at `6a4f6d3` | 0.46; 0.42; 0.49 → **0.54; 0.60; 0.57** | 3.9; 3.8; 4.1 → 2.6; 4.0; 3.2 |
| One core, with scans paced to 73,000 records/s a node, at `6a4f6d3` | 0.49; 0.45; 0.50 → 0.39; 0.43; 0.38 | 7.0; 6.6; 7.0 → 6.9; 7.2; 6.7 |

The first row's p99 was two intervals: a client with 16 requests in flight made a write wait for its partition's last request, which no leader can see. Independent callers now get 8 requests
a node. With 6 nodes and 6,000 writes/s on tmpfs, that took the p99 from 10.1, 10.3 and 10.2 to 6.1, 7.0 and 6.6 ms, for 15% more CPU.

I did not find the cause of the second row. Its interval had fallen to the floor of 1 ms, which added a quarter more syncs to the shared disk, so the floor is now 2 ms. The run was not repeated after either change.

## A mistake: closed loops

The first version recognized only a single sequential writer. The pacer was supposed to cover several, by learning how many entries an interval collects. It does not:
it takes the maximum, and the writers are spread over nodes at random. Quiet, on tmpfs, thousand writes/s:

| Writers | Before | First version |
| --- | --- | --- |
| 1 | 0.8; 0.7; 0.7 | 2.4; 2.4; 2.5 |
| 8 | 3.5; 3.5; 3.7 | **1.8; 1.8; 1.8** |
| 64, half conditional | 26; 32; 32 | **18; 17; 16** |
| 256 | 56; 75; 72 | 66; 66; 64 |

So the fixed 2 ms had been slowing such writers too. Only the client can tell that its callers wait for each other: their mean concurrency is near its peak. With that rule,
side by side, 8 writers went from 3.5 to 19.0 thousand writes/s, and 256 from 57 to 56. A client of the first release sends no such mark, and is delayed by up to 5 ms.

That rule alone was wrong too, which tmpfs hid. On a disk, 256 writers took 0.12 syncs a write instead of 0.05. So a leader with 16 or more mutations in progress holds their syncs for 2 ms, as before.
Side by side is no test on a disk, because the second cluster was a third slower with any version. Alternating runs on the noisy 8-vCPU guest, in thousand writes/s:

| Writers | `598f809` | `fd06e8c` |
| --- | --- | --- |
| 256 | 59.8; 70.8; 39.3 | 63.9; 72.9; 50.5 |
| 64, half conditional | 17.9; 25.5; 28.2 | 16.4; 27.0; 27.0 |

Conditional writes are back at their old rate within the noise, but each still takes 15% more CPU.

## Dropped

Unless a commit is named, these were throwaway patches, measured side by side.

| Option | Result |
| --- | --- |
| Leaders propose on a common 4 ms grid of the wall clock, and all nodes sync 0.4 ms later | 3.37 → 2.61 packets and 324 → 308 µs, but p99 5.9 → 7.4 ms. The packets fall only where a node has two peers |
| Lazy messages wait for a busy peer's next packet instead of the tick (`ba19f0f`; quiet, 16 nodes) | 5.4, 6.4, 5.3 → 5.1, 5.7, 5.4 packets; 753, 885, 676 → 711, 835, 725 µs. It doubles the standby's lag |
| All partitions of a leader prefer the same follower | 3.59 → 3.34 packets; 329 → 334 µs |
| A standby for sequential writers too | One writer: 3,930 → 3,370 writes/s. 256 writers: 65.0 → 66.7 thousand |
| The loop yields once to the workers of conditional writes, so that their replies share packets | 34.5 → 36.0, and 45.7 → 44.3 thousand writes/s |

Not built: polling sockets on a cadence, since the wakeups themselves are 11% of the profile and each of three hops would wait; and direct or asynchronous
syncs, for the reasons in [raft-log.md](raft-log.md) and [write-path.md](write-path.md).
