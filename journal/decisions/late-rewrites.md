# Rewrites that fall behind

## Problem

In [the hour](dense-night.md#the-hour), a slow node's recent writes grew from 5 to 13.8 GB during a repair. The backlog level did not react: it counts epochs, and
raises the weight of rewrites from 18, which a large store reaches at two to three times its usual deltas.

## Reproduction

Four nodes held 2 million keys, with 10,000 writes/s, 37 scanned records a write and `--memory 1GiB`. Two of them had two cores each, a disk and 1,100 MiB with the page cache. A real-time process
took 53 or 55% of each of their cores, in steps of about 1 ms. They ran different versions in one cluster, because other work made the machine too noisy to compare two runs.

The first series moved partitions all the time, and switched variants within one run. Each cell covers 35 to 90 s on a node whose rewrites were late. The node needs about 25 MB/s.

| Variant | Rewrites, MB/s in each 6 s | Recent writes | Writes over 10 ms, % |
| --- | --- | --- | --- |
| Before | 0 to 13 | Grow | 13 to 82 |
| Rewrites are a class that needs no worker | 0 to 16 | Grow | 25 to 60 |
| Flushes, compactions and row encoding need none either | 0 to 10 | Grow | 45 to 80 |
| Rewrites need none, and a yield does not stop other background work | 9 to 22 | Grow at half the rate | 75 to 86 |
| All three | 25 to 46 | Fall from 1,180 to 426 MB | 71 to 98 |
| **The same without a class for rewrites** (kept) | 10 to 41 | Fall from 1,330 to 508 MB | 63 to 100 |

So there were two limits, and removing one gained little. A rewrite waits for a worker before each slice, and it also waits for flushes, which do the same: in one trace a flush was blocked for 7 of 8 s.
And with one worker every yield stops all background work, so a second goroutine only shares the first one's time.

**My wrong guess** was that an earlier or higher weight would do. With `--memory 256MiB`, a weight of 8 left pages almost nothing, and rewrites got 8 to 12 MB/s, or 5 to 46 as a class of their own.
A rewrite writes its file between slices, so it loses the worker each time, whatever its weight.

## Decision

Rewrites are **late** once the segments past their threshold exceed 1/16 of the files. A constant rate keeps almost none there. Only then does their class use the core that workers leave free, because
that costs write latency. A node with one core is unchanged, since it has no such core.

The second series emptied the disk of a third node after 30 s, and ran for 140 s. The two versions swapped nodes between the runs.

| Version | Recent writes at the loss; at most; at the end, MB | Scanned in the last 40 s, thousand records/s | Writes throttled |
| --- | --- | --- | --- |
| Before | 464; 903; 703 | 52 to 72 | No |
| | 507; 1,385; 1,385 | 0 to 8 | Yes |
| After | 442; 650; 495 | 52 to 115 | No |
| | 436; 690; 490 | 73 to 124 | No |

This small store allows deltas of about 600 MB and was aged to less, so its rewrites became late only some 30 s after the loss.

**It adds no capacity.** With 4 MiB memtables and still less CPU, a similar variant held for two minutes. Then the store throttled writes, and its deltas grew as without it.

**A small store is sometimes late without cause.** In two runs of `dense` with 2 million keys on a noisy machine, the three nodes together were late five times in each minute, for up to about a second.
The threshold of such a store follows the measured write rate, so a dip of that rate probably does it. A store of over 384 memtables has a fixed threshold. A margin of a quarter left two such times in one run, and was not kept.
The effect on the p99 is not established: it was 51, 33 and 432 ms before, and 30, 50, 52 and 108 ms after.

## The planner

A node with late rewrites now reports itself as busy, which needs no new field. A repair takes a busy target last among the nodes that stay near the mean load. It still takes one before a node above
the mean, because an empty replacement can be busy with its own snapshots. The balancer still fills a busy node, or a disk with syncs of 10 ms would never get its share.

A node that sends or receives a repair sends no balancing move. Pausing the balancer in the whole cluster would stop it for the hours of a decommission.

Both rules have only tests of the planner. In the hour, the slow node was not yet behind when the first repairs were planned, so the first rule might not have spared it those.
