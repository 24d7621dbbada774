# Compacting the deltas of large nodes

## Problem

Four 2-core nodes with 18 GiB each took 12,000 uniform writes/s, six times a night's rate, for 14 minutes beside 4 jobs. Every run was exact. Pebble wrote
up to 18 bytes for each byte of the deltas, which grew to several GB. Then nodes refused writes, and leaderships moved hundreds of times.

| Version, one run each | Writes/s | First stall | Unknown outcomes |
| --- | --- | --- | --- |
| `2c195a9` | 11,346 | Minute 11 | 14,683 |
| `6d036d6`, and refused writes do not lower the rewrite threshold | 9,576 | Minute 4 | 44,459 |
| Also no disk pacing during a backlog (`4c8e4ae`), on other machines | 9,564 | Minute 4 | 45,678 |

The first guesses were the disk pacer and a storm of rewrites once writes stop. Neither change gained anything, and both are removed again.

## A reproduction in 90 s

`BenchmarkSteadyState` drives one store on two cores, with the records, memory and segment size of that node divided by `-scale`. The default of 8 keeps the
ratio of data to memtables, which decides the shape of the tree. Its first third is not measured.

```sh
taskset -c 0,1 go test ./internal/storage -run '^$' -bench SteadyState -benchtime 1x -write-rate 12000 -scans-per-write 50
```

The rewrite threshold follows the write rate, so a cycle at a night's 1,500 replica writes/s takes 8 minutes even at that scale. For the tables below, a throwaway patch
fixed the threshold at a night's 0.3, and the writes came faster. All ran on tmpfs on a shared 32-vCPU EPYC guest, **one run each** unless a cell lists several. CPU includes
the benchmark's own writer, about 6 µs.

The profile corrected the premise of the policy. **One pass of a compaction over a record costs 4.8 µs, as much as decompressing and compressing it in a rewrite.** The policy
let the deltas grow to save rewrites, up to four times the file, and paid more than it saved in compactions.

## Options

14,000 writes/s, without scans:

| Option | Table bytes a byte | CPU a write, µs |
| --- | --- | --- |
| Levelled compaction, as it was | 9.4; 8.5 | 78; 84 |
| Without the yields of `7b081e1` or any other | 8.9 | 72 |
| Compact at 8 sublevels instead of 2, with a base level of 24 memtables | 7.1 | 76 |
| The same, and rewrite at 1/8 | 5.2 | 89 |
| 8 sublevels, a base level of 128 memtables | 12.0 | 86 |
| The same, excising deleted ranges | 11.9 | 86 |
| 8 sublevels and one level | 12.2 | 87 |
| Value separation, reference depth 100 | 3.3; 3.2 | 78; 88 |
| **Epochs, compacting at 8 sublevels** (kept) | 3.3 | 48 |
| Epochs, at 4; at 16 | 5.0; 2.7 | 55; 45 |

- **No shape of a levelled tree helps much.** Every flush spans all keys, so each level is rewritten in proportion to its size.
- **A cap on the deltas** moves the cost into rewrites.
- **Value separation** saves bytes and no CPU: the cost is per key, and rewrites then fetch each value from another file.
- Tables were uncompressed already.

## Epochs

A delta is short-lived: every row is merged within one cycle of rewrites. So it needs no global order, only few enough sorted sequences for a read. The generation already
led the key. Giving all segments a new generation at the same moment makes later rows sort after all earlier ones, and Pebble then has no reason to touch the earlier tables.
A segment has a list of sealed deltas instead of one frozen delta. Three details decide whether that works.

| Detail | Reason |
| --- | --- |
| Tables end at each epoch's boundary, and rows sort after all other keys | Every flush changes metadata. One table from there to the newest row would overlap every epoch |
| A rewrite deletes no rows in an ended epoch. One deletion drops the oldest epochs once nothing uses them | Scattered range deletions would pull those tables into compactions again. The price is disk space for a whole cycle of deltas, where the mean was half |
| An ended epoch is compacted once, explicitly | Otherwise up to 7 flushes of each epoch stay in level 0, and a page reads a block of each |

What went wrong on the way:

- **Both keyspaces got the epoch's first generation,** although a row's key does not name its keyspace. The simulation found it at once. The store's model test wrote to both keyspaces
  and read only one; it now reads both.
- **The maintenance goroutine waited for the epoch's compaction.** Pebble prefers its own compactions, so under overload the wait never ended, nor did the epoch: 15,400 writes/s and 16 table bytes a byte.
  With a goroutine of its own, and waiting epochs counted as backlog, it was 78,400 writes/s. Both runs ended before a whole cycle of rewrites.
- **The deletion of old epochs started at epoch 0,** and a flush cut it into a table for every epoch that had ever existed. It now starts at the first stored row.
- **Metadata on both sides of the rows** made three or four tables of each flush, and repairs on the simulation's slow disks timed out. Rows now come last, which leaves two.

## Pages

A page now reads up to 13 deltas, and a row cost it about a third more. But a delta row from disk had always cost 3 to 4 µs, about as much as its rewrite, while the scan trigger assumed the
1.5 µs of a cached row. Rows of sealed deltas now have a weight. 12,000 writes/s and a night's 50 scanned records a write, which is 45 scans in a cycle:

| Version | CPU a write, scans included, µs | Building pages, ns a record | Wire bytes a record | Rewritten bytes a byte |
| --- | --- | --- | --- | --- |
| Levelled | 96; 101; 101; 96 | 406; 493; 491; 413 | 464 to 466 | 3.3 |
| Epochs, weight 1 | 79 | 562 | 460 | 3.6 |
| **Weight 3** (kept) | 71; 75; 75; 70 | 312; 370; 369; 325 | 400 | 4.3 |
| Weight 8 | 79 | 270 | 386 | 6.2 |

Each pair of the repeated runs ran at the same time on different cores.

Table blocks of 8 and 16 KiB made pages 23% and 12% slower, and 64 KiB was within the noise. Memtables of twice the size saved 13% of the page time and 6% of the CPU, and were
not worth the memory.

`--profile throughput` for 35 s, alternating, in million records per server CPU-second: 2.29, 2.43, 2.65 before and 2.49, 2.51, 2.88 after. The write p99 was 7.6, 5.8, 5.8 ms and 6.4, 5.9, 4.9 ms.

Holding the measured write rate during a backlog gave peaks of 60,200 and 54,800 writes/s, against 57,200 and 55,000 without (`-scale 4`). The longest wait of a write was about 50 ms in all four.
Compactions and rewrites now write about 4 bytes for each byte of the log, half of what the disk pacer allows, so its suspension went too, without a measurement of its own.

## The peak rate

As fast as the store's rate limit admits, for 1.5 writes a record, three runs each. Both versions have that limit, which already turns the stalls into waits of under 50 ms.

| Version | Writes/s | Table bytes a byte | Rewritten bytes a byte | Largest deltas, share of the files |
| --- | --- | --- | --- | --- |
| Levelled | 37,800; 35,500; 35,400 | 6.0 | 0 | 1.59, and growing |
| Epochs | 43,300; 43,800; 44,800 | 3.0 | 1.9 | 0.50 |
| Epochs at full size (`-scale 1`, 1.1 writes a record, one run) | 45,600 | 3.6 | 2.0 | 0.50 |

The gain here is only a fifth, and the rows are not alike: the old policy had not rewritten anything yet, and a deep level 0 makes its compactions cheaper.

## The second cause: turns of unequal length

Three real servers with two cores each, on tmpfs, at a sixth of the size: `--profile paced --nodes 3 --cores-per-node 2 --keys 3300000 --server-argument=--memory=340MiB --jobs 4 --workers-per-job 4
--scan-duration 30s --zipf 0 --duration 170s --write-rate 18000 --read-rate 200`. Every node takes every write, twice the rate of the original run, and the foreground alone needs about a core.
One run each; all were exact, and no write failed.

| Version | Writes/s | Longest gap, ms | Rewrites | Peak RSS, MiB |
| --- | --- | --- | --- | --- |
| Levelled, with the rate limit | 17,600 | 476 | None after 75 s, and none due | 339 |
| Epochs | 13,200 | 1,006 | Due from 95 s; writes then fell to 2,300 to 13,000/s | 354 |
| Also, near a backlog, compactions skip their turn and rewrites get only the rate that keeps up | 16,900 | 395 | 2 s or more each; unfinished after 75 s | 566 |
| **Epochs and longer slices** (kept) | 16,300 | 698 | 50 MB/s; the cycle completed | 418 |
| All three (`4c79356`) | 16,750 | 982 | The same | 524 |

**In this short run the old version took more writes,** because it deferred all rewrites. It was not run to its steady state.

The store's benchmark had missed this cause, because its scans are never behind. The scheduler alternates slices between classes whatever their length. A page with deltas takes milliseconds, and a slice of
a rewrite or a compaction took a quarter of one, so waiting jobs left them a small part of the core. Their slices are now 1 MiB, and still yield to the foreground every 200 µs. In `throughput`, three alternating
runs of 20 s gave 2.75, 2.60, 2.45 million records per CPU-second before and 2.51, 2.58, 2.69 after. The write p99 rose a little in each pair, from 5.0, 4.9, 5.4 ms to 5.2, 5.4, 5.9.

## At full size

The run of the first table again, for longer, on disks with 25 GB free. One run each; all were exact.

| Version | 12,000 writes/s held for | Then |
| --- | --- | --- |
| Epochs (`123eb8d`) | 21 minutes | Rewrites got 2 to 9 MB/s. Leaderships changed 2 to 3 times a second, and 448 writes got no answer |
| Also longer slices (`81787e6`) | 24 minutes | Rewrites got 10 to 30 MB/s, but the disks filled, and 14,034 writes failed |

On two of those nodes the Raft log had 3 and 4 GB. **One goroutine both reclaimed the log and estimated sizes.** When deltas reach half of their files, each estimate reads every key of its replica,
which took minutes beside the rewrites. The estimates now have their own goroutine. The cause was found by reading, and `TestLogIsReclaimedDuringSlowSizeEstimate` fails without the change.

At `bd4995b`, with 20 million keys so that the disks suffice, the log stayed under 550 MiB and the rate held for 30 minutes. **It is still not sustainable.** From minute 24, backlogged
nodes handed leaderships to the one healthy node, 2 to 3 a second. The slowest node had rewritten only 8 to 15 MB/s; its writes then took seconds, and 15,022 operations failed. The servers never used more
than 1.05 cores, and the network's tunnel took the rest. Two minutes after the load ended, that node had no deltas left. Size estimates and replica checks had taken 322 s of its background time, against 664 s for
compactions and rewrites, so I would first stop estimates from reading every key.

At a night's rate (`81787e6`, 72 minutes), scans triggered the rewrites when the deltas reached 2.5 to 3.3 GB, and the cycle completed with no failed write. The client's p99 was 55 ms, against 20 ms in an earlier run
on fresh data. Servers measured at most 20 ms in 89% of the minutes. The writer ran on two cores with the history of 8.6 million writes, and was itself 11 ms late at p99; the shares are not separated.

## Not done

- **In that overload the RSS exceeded `--memory`.** In the last run one node held 191 MiB of memtables of 5.3 MiB each. The likely holders are views of size estimates and splits, which pin flushed
  memtables while they wait for turns; the runs made over two splits a second. A node now searches for at most two medians at a time. In one pair of runs side by side, the peak was 386 MiB without that bound and 349 MiB with it.
- An epoch of a much larger node is many flushes, and is compacted level-wise within itself. By calculation, 200 GB with memtables of 64 MiB cost about 6 table bytes a byte.
- A point read checks a filter for each delta of its segment. That cost was not measured by itself.

## A stall that no compaction ended

Commits stalled at 48 sublevels, but Pebble schedules by the greatest overlap at one key. Tables that each overlap only their predecessor
reached 48 sublevels at an overlap of 2, and the node stopped for good: 5 of 32 runs of one engine test under the race detector.
Sublevels beyond the compaction threshold then counted only while Pebble compacted or was due to. A contract test builds that shape.

That rule had a race. Pebble reports a compaction's end before it stops counting it, so the measurement that follows could still see it running, and stall commits with no
later event to end the stall. One of 300 simulated runs stopped a node for good at 55 sublevels, after dozens of `partition recover`. With a second measurement
100 ms later, the same replayed schedule passed. A measurement that depended on a running compaction was then repeated.

Both rules are gone. They still [limited writes after a restart](idle-replicas.md#throttled-writes-after-a-restart), and the store now computes the overlap itself.
