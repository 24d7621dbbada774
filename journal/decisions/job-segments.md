# Jobs across hosts

> **Partly superseded** by [shared-catch-up](shared-catch-up.md) and [job-record](job-record.md). The layout remains. Segments now wait for each other, and share one count of deletions.

## Problem

One export process would need about 90 minutes for 4 billion keys. Several must share a destination
whose only atomic operation is "create if absent".

## Layout

| Option | Outcome |
| --- | --- |
| One commit log for all processes | 64 writers would compete for every name, and losing a name means being fenced |
| A subdirectory for each segment | `*.jsonl` would no longer match every record, and readers would need a new format |
| **A range of sequences for each segment** | Chosen. A view of the store lets the existing run, lease and fencing work unchanged, and the finished export has the usual format |

The first checkpoint of an unsegmented export and the claim of a segmented one have the same name, so
exactly one set of parameters wins. Each process writes its segment's manifest and then lists, so the
last sees all. The manifest depends only on those files, so two writers produce the same bytes.

A segment that starts after a recovery would take the recovered state for the normal one. So all segments compare
with the state that the first process saved, and the writer of the manifest asks every partition again. That is
stricter than a single process, which succeeds if it had read the interval before the recovery.

## Guards

A segment cannot tell its own empty part from an empty input, or from a prefix that matches nothing. It
then searches the rest of the export up to the first match.

Equal shares of a deletion limit would refuse one large deleted tag, and `--max-deletes` with the exact count. Counting all
keys in every process costs N passes. So only a segment above its share counts everything. The others may
delete their shares although the total is refused. If the source loses keys after such a count, the
segments together can delete up to twice the limit.

## Counts for 4 TB

Calculated for 600 nodes, 50,000 partitions, 1.2 TB of native files and 90 minutes on one host. The sizes are measured, with 1,024
partitions: about 280 bytes of manifest a file, and 25 KB of watermarks a checkpoint.

| | 1 host | 64 hosts | 64 hosts, if each did what one does |
| --- | --- | --- | --- |
| Data files of 8 to 32 MiB, three requests each | 50,000 to 150,000 | The same | |
| Manifest | 14 to 42 MB | The same | |
| Checkpoints of about 35 KB, three or four requests each | 1 a second | 64 a second | |
| Queries of partitions at the start | 50,000 | 100,000 | 3.2 million |
| The same at the end | None | 50,000 for each process that finds all segments finished | |
| Listed names, at 150,000 files | 150,000 | 300,000 | 9.6 million |

The last column is why only the winner of the claim queries the whole order, and why a segment lists by prefix.
With 64 queries in flight, the 2 s at a start reached all partitions only below a round trip of 2.6 ms. Two for each node make that 48 ms.

The checkpoint of an unsegmented copy has 3 MB of version counters and up to 1.5 MB of intervals, and is rewritten
each second. That is under 1% of the records that it copies meanwhile, and segments divide it, so it stays.
