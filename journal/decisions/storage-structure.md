# The parts of the store

`Engine` had 24 fields and 87 methods in 28 files, and any of them could use Pebble. It now only connects
the packages `deltastore`, `blockfile` and `compaction` with a segment table, a reader, an ingester, a compactor, a purger and a maintainer.

The segment table stays in package `storage`: views, pages, snapshots and rewrites all read its segments, so a package boundary would have
exported every field. The commit lock belongs to `deltastore`, because a flush needs it too.

In three alternating runs of `BenchmarkSteadyState -scale 64 -scans-per-write 10` on an overloaded machine, a write took 22.9, 19.2 and 22.8 µs of CPU before
the split and 22.9, 20.3 and 23.3 after it. A scanned record took 3,719, 2,586 and 4,741 ns before, and 2,986, 2,530 and 4,380 after.

## Pebble's internals

| Use | Outcome |
| --- | --- |
| The test injector `errorfs`, for pacing and the sync of ingested files | Replaced by an ordinary `vfs.FS` |
| A compaction scheduler named `ForTest` | Replaced by one on the public interface |
| Yields in key seekers and filters; profiler labels | Kept. The public `CumulativeStats` hook covers neither flushes nor dropped rows |
| The text of the error of an empty flush | Kept; nothing else distinguishes it |
| The framing of the manifest; file names | Kept |

Each kept use has a test in `contract_test.go`. The work exposed three faults:

- Nothing interrupts Pebble's write stall, so a store that failed during one could not close. The store now stalls commits itself, at about the same thresholds.
- Pebble panics with "did not find manual compaction" if the context of a `Compact` ends while it waits for a grant. Closing
  the engine could do that. The scheduler now stops granting before that context ends.
- A new database's marker can become durable before its manifest's name, which made a power loss during the first start look like corruption.
