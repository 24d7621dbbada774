# One model of flow control

## Problem

Fifteen feedback mechanisms in seven packages decided what ran. Classes of background work alternated by slice, so slice sizes were tuned by hand (`delta-compaction.md`).
Four functions read the backlog, each on its own scale, and each limiter counted its own tokens.

## Decisions

- **Classes share by time.** The least virtual time alone is not enough: a class with one goroutine is never waiting when its slice ends, so slices of 0.2 ms beside pages of 4 ms would still get 5%.
  A class that is behind keeps its worker for up to 1 ms if its slices follow each other closely. That also accounts for Pebble's work between two yields. In `run_queue_test.go` it gets half, and 8/9 under a backlog.
- **One backlog level,** on which each limiter has a named threshold. The limits on unsynced and unmerged runs stay separate, because they refuse only bulk writes.
- **One token bucket,** which may go into debt, for writes, received snapshots, the link and the disk. `x/time/rate` refuses a request beyond its burst, and the write throttle learns a size only afterwards.
- **Files of bulk writes** are charged to the disk's bucket without waiting for it. That was not measured by itself.
- `link-pacing.md` describes the link.

## Each mechanism, disabled

One-core nodes. *Scans* is the overloaded series of `link-pacing.md`, whose default had a write p99 of 21, 13 and 16 ms. *Peak* is `--profile writes` with 256 closed-loop writers,
in seven alternating runs with 0 to 9% stolen time, whose default took 42, 35, 47, 42, 43, 47 and 43 µs a write over three servers. The two of 47 had the most stolen time.

| Mechanism | Load | Without it | Decision |
| --- | --- | --- | --- |
| Yields every 200 µs | Scans | p99 24; 20; 20 ms, and about 15% more records per CPU-second. At 500 µs: 11; 18; 12 ms | Kept |
| `sched_yield` in each yield | Scans | p99 12; 15; 12 ms: no difference, but the core was not full | Kept for the 9.3 against 12.0 and 13.4 ms on a full core in `background-scheduler.md` |
| Headroom for the collector | Peak | 46; 41; 42; 43; 47; 46; 47 µs: 8% more in the median, with less stolen time. Peak RSS 285 against 304 MiB | Kept |
| Sizing the descriptor table | A Go program that opens 4,000 descriptors | Four stalls of 24 to 59 ms, in both runs | Kept |
| Pacing received snapshots | Repair of 650 MiB without scans, one run each | Worst node's p99 15.6 against 12.0 ms | Kept |
| The disk's bucket | The same | 13.8 against 12.0 ms | Kept |
| A node stays busy for 5 minutes after a backlog | None | No run ever showed a gain (`failover.md`) | Removed |
| The command decoder that copies no values | Peak; 1% values of 1 MiB | 44; 37; 43; 42; 38; 43; 44 µs: no difference. But with large values, peak RSS was 277 and 307 MiB against 238 and 237 | Kept |

Not disabled here: the write throttle, deferred acknowledgements and the limit on a snapshot's rows, whose figures are in `failover.md`; keeping the log for a follower;
short pages after a long wait; and the gateway's fair share. Batching of syncs has its own entry.
