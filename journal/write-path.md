# The write path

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

## A stall that the benchmark found

With moves running, a few writes took 1.45 s. The leader hands over during the joint configuration, and its request arrived
together with the commit of that configuration. Raft ignores the request while a membership change is unapplied, and the leader
then refused writes until its election timeout. The follower now keeps the request until it has applied its log, and a transfer
is cancelled after 300 ms. `TestMovingTheLeaderBarelyDelaysWrites` keeps it so.
