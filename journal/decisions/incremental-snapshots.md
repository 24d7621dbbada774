# Incremental snapshots

## Problem

Beyond the [log's bound](log-archive.md), a returning node got every record again, although it had nearly all of them. The log also ends with a purge window, a peer's restart or a full disk, after only a few writes.

## What to send

| Option | Outcome |
| --- | --- |
| The keys of the recent writes | Not built: they cover less than the log does |
| The records from a version on | Not built: rewrites drop deletion markers, so a deleted key would stay |
| A tree of checksums over intervals | Not built: uniform writes touch every leaf, it needs round trips, and both ends read everything anyway |
| **The list of a [resumed snapshot](long-moves.md): each record as its version, or in full if it has changed** | Chosen. A deletion is an absence from the list. It needs no state at the sender |

## Where the receiver puts it

| Option | Outcome |
| --- | --- |
| Offer the replica as a staged prefix, which shares its files | Not built. The deltas would be copied to a new generation, which restarts the age of the dead values that they hide, and so breaks `purge-after` |
| Merge the base and the changes into new files | Not built. It is the simplest, and resumable, but writes the whole partition, so the disk's limit would leave the time of a whole snapshot |
| **Stage one delta, and add it to the live segments at the installation** | Chosen. No file is written, and the old deltas keep their epochs |

The base keeps being rewritten meanwhile, and shares its end segments with other partitions. So the delta is not simply the newest one of a segment: one of a later generation can exist, with rows of a neighbour.
It is inserted in order, because the last delta of a segment decides which epochs are dropped.

The base must not change. A restarted replica first applies its own log, so it refuses snapshots while that advances, and the installation checks the applied index.

## Verification

A resumed snapshot compares a digest of keys, versions and sizes, which is computed during the merge. That is too weak here. At feature level 1 a recovery can reuse a version, a replica can differ
without knowing it, and a fault in the merge itself would pass. So the digest covers values, and the receiver computes it in a second pass, over the segments that the installation would produce.
The history only decides whether an attempt is worthwhile. The price is that both ends decode every value, which is about 40% of their time.

| Planted bug | Seeds of 8 that fail |
| --- | --- |
| No deletion markers, and no digest | 7 |
| The installation omits the delta | 7 |

The first version of the scenario found them in 1 of 12 seeds. It relied on the workload, which has stopped before a scenario runs.

## Cost

`BenchmarkSnapshots`, once, on a shared machine. A whole snapshot takes about 290 to 360 B and 0.3 µs a record at its receiver.

| Changed records | Bytes a record | Sender, µs a record | Receiver, µs a record |
| --- | --- | --- | --- |
| 1% | 6 | 1.1 | 1.3 |
| 5% | 20 | 1.1 | 1.2 |
| 12% | 46 | 1.4 | 1.4 |
| 25% | 91 | 1.9 | 1.8 |
| 33% | 121 | 2.1 | 2.1 |

That omits the flushes, compactions and rewrites of the rows. `BenchmarkDowntime` includes them: with 22% of 4 million keys changed, the node got 359 MB instead of about 1,100, and took 34 s and 36 CPU-seconds,
on 4 CPUs that three servers and the load shared. **The receiver's one background worker was the limit,** not the link.

So an incremental snapshot always saves bytes, but saves time only while few records have changed: by calculation, up to about 5% on an idle link of 1 Gbit/s, and about a sixth at 50 MB/s.
The limit of a third favours the link, which scans need and which costs money between zones. It is taken from a sample of versions, because the count of writes overstates the changes of uneven traffic.
