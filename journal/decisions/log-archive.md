# Keeping the log for an absent node

## Problem

The log kept 128 MiB for all of a node's partitions, and more only for a live follower. So a node needed a snapshot of all 19 replicas after 130 s of absence at 1,500 replica writes/s,
and after 15 s at 15,000. At 50 MB/s, that is 2 minutes for a node of 5.6 GB, and 19 for one of 56 GB (calculated).

## Options

| Option | Outcome |
| --- | --- |
| Each group keeps its log from its first index while a voter is down | A prototype of 3 lines: no snapshot after 5, 15 and 40 s at 15,000 writes/s. But a restart reads and checksums every log file, so a peer with 4 GiB would start many seconds later, and in a rolling upgrade it restarts next. The first index also rises as the bound frees files, so a dead node would hold the bound until its repair |
| The leader tells the followers each voter's match index | Not built: it needs a message, and an idle group is silent |
| Index the old files in the background after a start | Not built: it keeps the log across a peer's restart, which matters only while two of three voters are away |
| **Release files as before, and keep them open** | Chosen |

A released file gets the name of a spare, and each group's stored base moves past it. Only the index in memory still has its entries. So the replay, the flushes of the store, salvage and
the format are unchanged, and release 0.3.0 removes the files after a rollback. A start removes the newest 32 spare files itself, and the others in the background.

An absence is one address of the shared log: its start when the node is first suspected. The 128 MiB before the failure cover what the node lacked then. If the bound passes that address, the rest is
useless, and is freed. A follower does not know when the node has caught up, so it keeps the log for as long again as the absence lasted.

One rule had to follow the stored base instead of the first index: a damaged replica may go back to an earlier snapshot only if a *restart* would continue from it.

The entries of all groups are interleaved, and the log is written around the page cache. So a read covers up to 256 KiB across the gaps, instead of one entry.

The node's health counts the archive as free space, as it does the pins of cuts. It would otherwise be a reason to withhold the repair of the very node that it waits for.

A small partition under many overwrites catches up faster by a snapshot than by gigabytes of log. The log is used regardless, since it needs no second copy on the disk, and its bound limits the loss.

## Result

`BenchmarkDowntime` with 4 million keys, once, with three servers and the load on 4 CPUs of a shared machine:

| Absence | Missed writes | Archive | Snapshots | Caught up after | CPU of the node |
| --- | --- | --- | --- | --- | --- |
| 60 s at 15,000 replica writes/s | 900,000 | 293 MB | 0 | 7.7 s | 8.3 s |
| 90 s at 45,000, with 1 million keys on a disk | 4 million | 1.2 GB | 0 | 57 s | 58 s |

A peer with those archives started in 0.2 and 0.3 s. The second row shows the cost for a small store: each key had been overwritten four times, and whole snapshots took 14 s.
