# Bulk loads: runs of compressed blocks

## Problem

`telwick import` ran at 0.38 times `pg_restore`, against a target of 2. The tool spent 7 µs a record, and each replica 27 to 30 µs:
it received 1 KB, logged it, put it into a memtable, flushed it, compacted it, and then compressed it
into the very block that the export had held. On eight cores the target leaves 19 µs for the tool and all three replicas.

## Options

| Option | Verdict |
| --- | --- |
| Tune single writes | Not built. A 1 KB record crosses the network, the log, a memtable, a table and zstd; even at half the cost that is 40 µs for three replicas |
| Send files beside the log, as snapshots do, and commit them with one entry | Not built. A replica that missed the file needs a snapshot, and staged files need their own recovery across splits, moves and restarts |
| Blocks in the log, appended to one growing file | Not built. Runs arrive out of order, and a file's index follows its blocks, so an append cannot be atomic |
| **Blocks in the log, one small file for each entry, merged later** | Built. It writes the compressed bytes three times (log, small file, merged file), which is still less than the raw bytes once |

## Design

A **run** is up to 1 MiB of records as blocks, with the interval that contains them. It is a write request like any other, and
*means* one mutation for each record. Replication, deduplication, versions and ownership therefore need nothing new.

- **Each replica chooses the form.** If the interval has no record and no deletion marker, the blocks become a file. Otherwise, or if
  the file cannot be written, the records become rows. Readers cannot tell, so replicas need not agree.
- **Only the leader decompresses values,** once, before it proposes. A block that passed its checksums but did not decode would
  otherwise be stored by every replica. The tool decodes keys only.
- **Versions** are in the key column, which each replica encodes again. A base version in the block header would save under 3% of
  the servers' CPU (the encoder's share of the profile), for a change to the stored format.
- **The event loop does not sync the file.** The store's commits are not durable before a flush, so the file only has to be durable
  before the flush is. A goroutine syncs it, and the creation of any Pebble table waits for that goroutine.
- **After a split,** a run that may have applied is sent again as mutations with the same ID and ordinals. One that has had no effect
  becomes two new runs.
- **Merging copies blocks** and recompresses nothing, so a restored store keeps the export's codecs and short blocks until writes
  cause a rewrite.

## Against `pg_restore`

`BenchmarkAgainstPostgreSQL` with 500,000 records on eight cores of an idle 32-vCPU EPYC guest; three copies and twelve partitions on
both sides. Thousands of records a second, from three alternating runs of each commit. The third had 7 to 14 s of waits for the host's CPUs.

| Commit; data on | Import | `pg_restore` | Ratio of each run |
| --- | --- | --- | --- |
| `3d6f680`, single writes; tmpfs | 86; 167; 107 | 247; 283; 243 | 0.35; 0.59; 0.44 |
| `e9e029b`, runs; tmpfs | 609; 568; 439 | 292; 299; 230 | 2.08; 1.90; 1.91 |
| `e9e029b`, runs; the virtual disk | 474; 339; 506 | 186; 187; 232 | 2.54; 1.81; 2.18 |

**The target of 2 is met on disk in the median, and missed by 5% on tmpfs.** The second commit also has the changes of
`write-path.md`, and MinLZ block files. An import takes about a second, so the log's first zero-filling is inside the measurement, and
part of the merging is after it, as the standbys' replay is for PostgreSQL.

On six busy cores, each replica spends about 3.5 µs a record and the tool 1.7 µs. No part dominates: small files 17%, the log's write
and buffer 18% (of which zero-filling is 7%), merges 12%, the collector 9%, the leader's check 4%.

| Later change | Gain |
| --- | --- |
| The client reuses the buffers of large requests | The tool's CPU for 500,000 records: 1.38, 1.52, 1.44 s before; 0.81, 0.83, 0.86 s after, alternating. Jobs had begun to collect garbage at 20% growth after the runs above; at the default the tool had used 0.8 s |
| `bench nightly` loads sorted runs | 200,000 keys in 0.9 s against 1.8 to 2.0 s, three runs each on the idle guest |

The faster load had a side effect. An 8 s peak run after it gave 56,000 to 60,000 writes/s, against 63,000 to 67,000 shortly
before it. Three local runs with only the loader changed showed a gap of the same sign in two. The old load had already touched the
memtables and filled the log, which is the likely cause; runs of 15 s gave 62,000 to 67,000.

## Limits

- A run over an interval that held even one record was stored as rows, until [a later change](import-over-records.md).
- CSV and JSON Lines files are not sorted, and still load as batches.
- A snapshot of a replica whose runs are not merged yet gives the recipient small files that do not merge before their next rewrite.

## Checks

The simulation puts runs under every fault, and requires runs stored in both forms and merges. Of 700 further seeds, one failed, for
another reason: the status called a partition healthy while a leaving voter stood in for a lost one, so the test lost a second disk.
With the sync before a flush removed, `TestFlushWaitsForIngestedFiles` fails.
