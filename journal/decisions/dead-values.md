# Deleted and overwritten values

> **Partly superseded** by [clean-pages](clean-pages.md) and [quarantine-erasure](quarantine-erasure.md). Touched blocks are no longer sent as rows, and quarantined data is no longer exempt from the purge.

Pages were whole stored blocks plus newer rows, so every Go client received dead values: a scan of 2,000
records after two overwrites and two deletions had all four on its connection. On disk, their age counted uptime, and
the Raft log had only a size limit.

## Pages

| Option | Result |
| --- | --- |
| Merge every page on the server | Simplest, but a store without recent writes loses `sendfile` for nothing |
| Send touched blocks as rows, the others as stored | Chosen first. The format already allowed it, so released clients read it. Rows are uncompressed |
| Encode touched blocks again | Fewer bytes and more CPU; see [clean pages](clean-pages.md), which replaced the rows |

`BenchmarkSteadyState -scale 64 -scans-per-write 10`, in which deltas touch nearly every block, shows the cost. These are three alternating runs on two
cores of an overloaded machine:

| Pages | Server ns a record | Wire bytes a record |
| --- | --- | --- |
| Stored blocks and newer rows | 1,872; 1,435; 2,323 | 690; 703; 696 |
| Only live records | 3,719; 2,586; 4,741 | 989; 988; 988 |

Merged blocks do not count toward the scan trigger of rewrites. Counting them was not tried.

Snapshots encode touched blocks again instead, because rows would all land in the receiver's Pebble. They must be clean too:
the receiver cannot know a dead value's age, so a chain of moves could keep it for ever. Having the
receiver rewrite at once costs the same CPU, and still fails for moves in quick succession.

## Disks

| Option | Problem |
| --- | --- |
| A time in each segment and log header | Two format changes, and reused log files keep older bytes than their header says |
| Modification times | They give the last write, not the first, and copies change them |
| Treat everything found at start as expired | Each restart rewrites the store, and drops the log that lagging followers need |
| Windows aligned to the wall clock | All nodes rewrite at the same moment |
| One stored schedule for the store and the log | Chosen: one new Pebble key, which the first release ignores |

A window waits for a third of the period before it expires, so a busy node has done most of the work anyway. What the design had to add:

- The log reuses files without zeroing them. A file from before a seal is now never reused after it.
- A crash loses unflushed deletions, and the log replays them into a later window. A seal soon after a start therefore keeps the
  old start time.
- An epoch's range deletion does not remove small tables, so expired epochs are compacted.
- A decommission finished on a report from before the node had received its replicas, and 2,287 of 3,000 values were still on its disk. Only a
  report during the drain counts now.

Quarantined data is exempt. Purging it would turn "may be the only copy" into a loss on a timer, so a gauge shows it instead.
