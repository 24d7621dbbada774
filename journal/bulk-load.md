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
- **Merging copies blocks** and recompresses nothing. Blocks that the export encoded with MinLZ therefore stay half again as large
  as zstd blocks, until writes cause a rewrite.
