# The cost of unpaced scans, and what delays the writes beside them

## Problem

`production` gave about 2.9 times Valkey's records per CPU-second, against a target of 3.3. Beside values of 1 MiB, and under HTTP scans, the write p99 exceeded 10 ms.

Unless stated, figures are from 8-vCPU guests, where whole runs of one binary drifted by up to a third. So a gain in CPU time is from one run that switched
the change at random every 200 or 400 ms ([the method](tuning-mechanisms.md)), with a standard error of about 2%. *Cold* is `production`, and *cached* its shorter form.

## CPU time

Writes and their background work take over half of a node's CPU time in `production`. Building pages took 14 to 18%, and sending them 14%.

| Change, by itself | CPU time a record | Verdict |
| --- | --- | --- |
| Steps of 62 KiB. One of 64 KiB and its TLS framing exceeded a segmentation-offload packet, so a node sent pages in packets of 35 KB on average | Cold −2.7%; cached −2.6% | Kept |
| Steps of 124 KiB | About −9% | Rejected. In whole runs the worst node's p99 was 10.6 to 13.4 ms instead of 9.2 to 9.8, and the gain vanished, probably because a longer tail shortens the sync interval. Switching hides such slow feedback |
| Pings 25 ms apart also at the limit | Cached −2.2% | Rejected. The model link's tests fail, also at 10 ms |
| A cache of spliced blocks, against no cache | Cold −3.1%; cached −9% | Kept, instead of the cache of encoded values |
| Converting received column files | Not isolated. Compressing their blocks for pages was 1 to 4% of a profile | Kept |

**Column files.** The profile showed MinLZ in pages although all data should have been in symbol blocks. A replica that moved during the load lost the mark
of its unconverted files, which was 6% of the data on two nodes that I inspected. A restart still loses the mark; those files convert with their next rewrite.

**The cache.** I expected no hits on cold data. But jobs follow the same hints, so in a log of cold splices about 45% repeated one within the last 8 MiB, 60% within 16 MiB and 75% within 32 MiB.
[Stamps](page-floor.md) have since replaced the digest. With the digest, the gain on cold data is barely above the error, because a hit still reads and hashes the block's delta rows. Counters of writes would avoid that, but
must be ordered with every view, and a mistake there is a stale record. A digest of all inputs cannot go stale. Without shared reads, the cache costs one more copy of a block.

- The ring was at first one allocation of 32 MiB. Two of three runs then had a p99 of 38 and 56 ms, probably from clearing it. It now grows in chunks of 64 KiB.
- Raw rows, as below feature level 1, are encoded again on each miss. That was 1.7% of a cold profile in which snapshots still carried rows.

## What a slow write waited for

An instrumented build logged slow syncs, pings, rounds of the loop and timer wakeups on all nodes, and matched them with each write above 9 ms. Cells are percent of all writes, in one run each.

| Scenario | Delayed pings | Sync | Loop or another goroutine | Collector | The writer itself |
| --- | --- | --- | --- | --- | --- |
| Cold | 1.1 | 0.7 | 0.2 | 0.02 | 0.8 |
| HTTP with gzip, two runs | 1.0; 0.3 | 0.3; 0.5 | 0.04; 0 | 0.1; 0.2 | 0.4; 1.2 |
| 1 MiB values, before | 3.5 | 1.4 | 2.3 | 0.9 | 0 |
| With the two changes below | 1.5 | 1.0 | 2.4 | 0.9 | 0.4 |
| Also `--memory-limit 512MiB` | 1.1 | 0.9 | 0.3 | 0.9 | 0.05 |

On 8 vCPUs the writer has one CPU and is late itself, so those guests cannot settle a limit of 10 ms. The link's queue was at most 0.5 ms for three quarters of the time, and 2.1 ms at its p99.

## Values of 1 MiB: still above 10 ms

| Change | Gain |
| --- | --- |
| Preloads are charged to the link limit, so pages pause for them. The charge takes at most half of the time, so that a bulk load cannot starve a repair | Switched every second, in a first form without that bound: the leaders' p99 fell from 12.4 to 10.2 ms. A large write takes 35 ms instead of 55 at the median |
| Pebble's batch keeps 2 MiB, and the pool of page buffers 8 MiB | They had allocated 133 and 94 of 950 MB in 8 s. No gain in the p99 could be isolated |

Scans beside large values are now 25 to 70% faster than at `195fd36`, and the p99 is no better: 29†, 18 and 20 ms against 28, 16 and 20, alternating after 45 s of warm-up.
Without any scan it is 10 ms on the same guests, so nothing is left for them. No single cause remains:

- Each value is in the sync that small writes share. Three nodes on one disk write it at once, and 3% of syncs take over 4 ms.
- Pebble copies a value several times in each flush and compaction without a yield, and allocates for each copy, so a node of 256 MiB collects four times a second.
- First touching memory took 0.7 to 5 ms for each MiB on these guests, and a copy into a new memtable stopped the loop for up to 18 ms. With `--memory-limit 512MiB`, where memory is
  reused, the p99 was 12.7 ms in one run.

Values in files of their own would remove all three. That needs a new log format and garbage collection, and was not built. Nor was a higher `M_MMAP_THRESHOLD` measured.

## Result: the target of 3.3 is missed

On a quiet guest with 32 vCPUs, `production` gives 2.6 to 2.8 times Valkey ([the figures](production-benchmark.md#measurements-production)), which is no better than before. Over the same period the store began
to rewrite at a stale share of 1/4 instead of 1/16, and the profile to age it four times as much, so a block has about 8 delta rows instead of 2. That probably took what the changes above gained;
the two releases were not alternated on that guest. By the profiles on 8 vCPUs, pages that cost nothing to build would add about a sixth. The rest must come from the write path and its packets.

## Single puts are slower

In the whole of `BenchmarkInterfaces`, one caller's small puts are 10 to 33% slower than at `195fd36`. Run alone, gRPC puts were 10 to 24% slower in five pairs on one guest, and equal on another.
I suspected the one sync in 32 that the pacer holds for a whole interval. Holding one in 256 while that collects no second entry gave a median of 1,031 puts/s against 984, within a spread of 20%,
so it was not kept. The cause is unknown. The switch to [one processor](single-processor.md) is another candidate.
