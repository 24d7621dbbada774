# The write path

> **Partly superseded** by [write-batching](write-batching.md) and [write-cycle](write-cycle.md). A cycle replaces the held syncs, and the standby that is dropped here came back.

## Problem

At the baseline, 1,500 writes/s on three one-core nodes took 43–57% of each core, against a target of 30%.
A profile gave 24% of that to syncs, 18% to the runtime's monitor thread, 16% to apply, and 15% to socket calls.
Raft itself was under 10%. Nearly all of it is the cost of waking up: each node woke about 2,700 times a second,
with cold caches each time.

All figures below are `bench nightly --profile writes` with 30,000 keys for 6 s, on two 8-core virtual machines
(A and B), one run each. Identical runs differed by up to a quarter, so only large differences count.

| Change, each on top of the one above | Cores a node, A; B | Write p50, ms | Write p99, ms |
| --- | --- | --- | --- |
| None | 0.54; 0.46 | 2.2; 1.4 | 8.8; 8.7 |
| Hold a sync for up to 3 ms | 0.47; 0.33 | 4.3; 3.1 | 9.4; 5.9 |
| Followers apply once a tick | 0.42; 0.34 | 4.2; 3.2 | 10.6; 6.4 |
| Standby follower | 0.42; 0.37 | 4.3; 3.6 | 9.7; 8.6 |
| The same with a hold of 2 ms | 0.43; 0.34 | 3.3; 2.9 | 9.2; 6.7 |

On six separate 2-core machines at 500 writes/s a node, one 9 s run each:

| Hold; standby | Cores a node | Write p50; p99, ms |
| --- | --- | --- |
| None; no | 0.52 | 8.6; 24.4 |
| None; yes | 0.49 | 9.1; 23.2 |
| 2 ms; no | 0.47 | 10.0; 24.7 |
| 2 ms; yes | 0.47 | 11.8; 26.4 |
| 3 ms; no | 0.45 | 11.5; 26.1 |
| 3 ms; yes | 0.44 | 12.6; 28.4 |

## Holding syncs: kept, at 2 ms

No way of syncing is cheap (see `raft-log.md`), so the only gain is fewer syncs: about 310 a second with a hold of 3 ms.
A fixed hold would triple the latency of a sequential writer and gain nothing. So one sync in 32 is held for the whole
interval, to learn how many entries an interval can collect, and the others start as soon as they have that many.
A hold of 3 ms saved no more than 2 ms within the noise, and takes another millisecond of the 10 ms budget.

## Followers apply once a tick: kept

The totals do not show it reliably, but apply fell from 18.8% to 13.6% of the profile. A storage batch also writes
the applied index and a deduplication chunk, and each insertion into a cold memtable misses the cache at every level.
A read on the follower, or any entry that is not a write, applies at once.

## Standby follower: dropped

A write needs one follower of two, so commit b800f95 sends the other its appends with the next packet, and hedges after
6 ms. I expected a third fewer packets. TCP segments fell by only 12%, because the standby still acknowledges after each
of its syncs, and CPU did not fall measurably. Waiting for one particular follower raised p50 by about 1 ms and p99 by
about 2 ms. The tail is the harder limit, so it is gone.

## Not tried

An asynchronous sync through the kernel's AIO would spare the runtime its monitor thread and one thread switch. It would also
move the sync's CPU time to a kernel thread, where the benchmark would not count it, so most of the gain would be false.

## CPU for each record

Peak writes were 1.8 times Valkey's, against a target of 2. The profile of a saturated node was flat: memtable insertion 14%, flushes and
compactions 11 to 16%, allocation and collection 13 to 16%, sockets 10%, size estimates 4 to 7%, decoding 6%, the runtime's monitor 4 to 5%.

Each row is one commit on top of the row above: 256 writers, 200,000 keys, 8 s, three alternating runs on an idle 32-vCPU EPYC guest.

| Commit | Change | Thousand writes/s | CPU of a node, µs a write |
| --- | --- | --- | --- |
| `8f17f18` | | 48.0; 52.9; 45.6 | 18.3; 16.7; 19.1 |
| `404fd16` | The sync thread also writes the log (among unrelated changes) | 47.1; 50.8; 52.8 | 18.8; 17.1; 16.6 |
| `2337302` | Applied writes reach storage in batches, sorted, each key once | 52.8; 51.4; 58.1 | 16.2; 16.6; 14.8 |
| `866ddb0` | Fewer size estimates; deduplication records without pointers | 63.8; 67.5; 61.5 | 13.5; 13.0; 13.9 |
| `ae804ac` | Followers decode without copying values | 66.7; 65.1; 63.4 | 13.0; 13.3; 13.5 |

- **The sync thread's write** shows nothing at the peak, and was made for low rates. `pwrite` was the only system call of the path that the
  runtime saw, and each one woke the monitor thread. At 1,500 writes/s a node went from 0.404, 0.401 and 0.386 cores to 0.353, 0.337 and 0.339
  (alternating, on a busy machine), and the monitor from 12% of the profile to 1%.
- **Batches.** A leader stored each entry by itself, with up to three metadata keys. It now answers once the entry is applied in memory, and
  stores after 128 KiB, after a tick, or before a read. Storing every group in the tick itself held the loop for about 1.6 ms at 1,500 writes/s
  (by the profile), so each round stores one group. That did not change the peak rate, and its effect on p99 was lost in the noise.
- **Estimates and records** were timed together. In the profile, estimates fell from 4–7% to 1–3%, and marking from 5–7% to 4.5%. An 8 s
  run flatters the first: the estimate that is due every 10 s still takes 4% with 1,000,000 keys.
- **The decoder's** gain is inside the noise of the totals. It replaced 4.8% of the profile with 2.6%.
- **Two spare log buffers** in place of one were not timed alone.

Two guesses failed, against 58.3, 59.8 and 55.7 thousand for the commit that they changed. A memtable of 16 MiB gave 60.1, 47.2 and 52.1.
One request in flight for each partition (`busyRequestCount` 6) gave 53.2, 55.9 and 56.9.

### Result

`3d6f680` and `e9e029b`, which also differ by other work, alternating on the same guest with one core a node. No run had a violation.

| `bench nightly --profile writes` | Before | After | Required; aim |
| --- | --- | --- | --- |
| 256 writers, 200,000 keys, 15 s: thousand writes/s | 49.8; 57.6; 50.3 | **66.4; 61.9; 66.5** | |
| The same over Valkey's 24.5; 27.4; 24.9, of medians | 2.0 | **2.7** | 2; 4 |
| 3 nodes, 1,500 writes/s, 30,000 keys, 8 s: cores a node | 0.315; 0.326; 0.289 | **0.221; 0.245; 0.226** | 0.30; 0.15 |
| The same: write p99, ms | 4.4; 4.5; 4.0 | 3.6; 3.8; 3.6 | 10 |
| 16 nodes, 8,000 writes/s, 160,000 keys, 8 s: cores a node | 0.333; 0.350; 0.339 | **0.252; 0.281; 0.244** | 0.45; 0.25 |
| The same: write p99, ms | 5.6; 6.2; 5.7 | 5.4; 6.7; 5.0 | 10 |

The runs at a fixed rate are too short for a flush or a rewrite. All nodes share one disk and use loopback.

At the peak the servers are 89% busy, so the load generator is not the limit. Flushes and compactions are now the largest part, a fifth with
1,000,000 keys. More files in level 0, or values in blob files, would lower that and slow the delta reads of every page, so neither was tried.
At 1,500 writes/s, 63% of the profile is inside system calls: syncs, sends and waits. Only fewer of them can reach 0.15, and that costs latency.

## A stall that the benchmark found

With moves running, a few writes took 1.45 s. The leader hands over during the joint configuration, and its request arrived
together with the commit of that configuration. Raft ignores the request while a membership change is unapplied, and the leader
then refused writes until its election timeout. The follower now keeps the request until it has applied its log, and a transfer
is cancelled after 300 ms. `TestMovingTheLeaderBarelyDelaysWrites` keeps it so.
