# The Raft log: shared segment files

> **Partly superseded** by [direct-log](direct-log.md). The segment files remain. On ext4 and XFS they are written through io_uring.

## Problem

Every write is synced on three nodes, and a node with one core has nothing else to pay for scans with. A bare loop of
1,500 writes and syncs a second takes a third of a core or more on our virtual machines, so the log must add almost
nothing to the sync, and must let one sync cover all groups.

## How to write and sync

One core, ext4 without a journal on a virtio disk with a write-back cache, 1,100-byte writes back to back, three rounds of 1,500.

| Method | CPU a sync, µs | p50 latency, µs |
| --- | --- | --- |
| Append to a growing file, `fdatasync` | 188–235 | 404–551 |
| `fallocate`, `fdatasync` | 148–169 | 315–351 |
| Zero-filled file, `fdatasync` (chosen) | 129–157 | 348–371 |
| Zero-filled, `O_DIRECT` in 4 KiB blocks, `fdatasync` | 143–168 | 320–375 |
| Zero-filled, `O_DIRECT` in 512-byte blocks, `fdatasync` | 145–162 | 320–365 |
| Zero-filled, `O_DIRECT` and `O_DSYNC`, 512-byte blocks | 124–156 | 287–386 |
| `fallocate`, `O_DIRECT` and `O_DSYNC`, 512-byte blocks | 133–147 | 330–367 |

We expected direct I/O to win clearly, and it did not: its best form is within the noise of a buffered overwrite. Either
way the device gets two requests, a write and a cache flush, and those are the cost. Direct I/O would also need aligned
reads and a path around `vfs.FS`, which fault injection could not reach, so the log used buffered writes, until [direct-log.md](direct-log.md).

Only growing the file is clearly worse, because it adds a metadata write. `fallocate` is close here, but the first write to each
block still changes the extent tree, which a file system with a journal must commit (not measured). Zero-filling avoids that
everywhere, and is paid only until the log reaches its retained size: after that, files are recycled.

The conclusion for the write path is that no method makes a sync cheap. Only fewer syncs help.

## Segment files or Pebble

Commit bfcbf7d has a log in a Pebble database of its own (32 MiB memtables, 64 KiB blocks, no compression, adjacent range deletions)
behind the same methods, and a benchmark for both. One core, 32 groups, 1,000-byte entries, 128 MiB retained, and the log full before the
measurement; three alternating runs of about 6 s.

| | Segment files | Pebble |
| --- | --- | --- |
| 1,500 writes/s, a sync each: CPU a write, µs | 228, 246, 250 | 371, 370, 373 |
| The same: p50; p99 latency, ms | 0.37–0.40; 1.6–2.0 | 0.39–0.43; 5.6–5.9 |
| The same: longest sync, ms | 219, 14, 8 | 23, 35, 26 |
| Peak, 64 writes a sync: CPU a write, µs | 6.5, 4.9, 5.5 | 39.9, 35.1, 39.4 |
| The same: writes/s | 78,000, 110,000, 91,000 | 21,000, 25,000, 22,000 |
| The same: p99 latency, ms | 2.0–4.3 | 13.9–15.1 |

The disk was shared with other work; we did not trace the one sync of 219 ms. A sync costs more at 1,500/s than back to back (about 240 µs
against 150), and that figure includes the benchmark's own sleep and wakeup. Pebble hands each sync to another goroutine, and writes
each entry again in flushes and compactions. Its peak alone is below the target of 30,000 writes/s. The segment files stay.

## Design notes

- **Torn tail or corruption.** A batch is written only after the previous one is durable, and starts with a marker that is random
  for each use of the file. A marker after a bad batch therefore proves that synced data is damaged. Each batch also names the
  checksum of the one before, which covers the end of a segment. Damage to the very last batch after a crash cannot be told from a torn write;
  the restart fence makes the replica catch up before it votes. A clean shutdown appends an empty batch to close that gap.
- **No waiting for a segment.** A goroutine prepares the next file when the current one is half full. If it is late or fails, the
  current file grows. Segments start at 64 KiB and double up to 8 MiB, so a thousand idle nodes take 64 MiB.
- **Idle and stuck groups.** Releasing a segment writes a record of about 20 bytes for each group that still depends on it. Entries that are not
  durably applied are copied forward if they are at most a quarter of the log; otherwise the log asks for a flush. At first that rule applied on every call, with durable
  indexes that were refreshed only after a flush. Under a bulk load every busy group then looked stuck and was copied in turn, until writes
  stalled. Copying now happens only just after a flush.
- **Writes are padded to a block**, so that the kernel need not read a block of a recycled file that has left the page cache.

## Recovery after a failed sync

Recovery used to end with `fdatasync`, which covers a process crash. It does not cover a failed sync: Linux reports the error once,
marks the pages clean and keeps them readable. The node reopened the log, acknowledged the batch from the page cache, and had a corrupt
log after the next reboot. `failed_sync_test.go` shows it on a model of that behaviour.

| Option | Verdict |
| --- | --- |
| Drop the cached pages, or read with `O_DIRECT` | Dropping is only advice, and neither goes through `vfs.FS` |
| Discard the last batch after a failure | The next process does not know of the failure |
| Write the last batch again at every start (chosen) | One batch, in place, so it needs no free space. No earlier batch can be affected, since a sync error is permanent |

The bytes written are those that passed the checksum, not a second read, which could follow an eviction.

Directories had a like fault: a process that ended between a `mkdir` or a rename and the directory's sync left a name that the next
process trusted, such as a new identity file. `durable.RecoverDirectory` syncs each state directory and its parent at a start. The identity and directory
files are synced under a temporary name, so their contents are never in the page cache alone. Writing them again at a start would keep a node with a full disk from opening.
