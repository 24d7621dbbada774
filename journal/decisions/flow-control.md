# One model of flow control

## Problem

Fifteen feedback mechanisms in seven packages decided what ran. Classes of background work alternated by slice, so slice sizes were tuned by hand (`delta-compaction.md`).
Four functions read the backlog, each on its own scale, and each limiter counted its own tokens.

## Decisions

- **Classes share by time.** The least virtual time alone is not enough: a class with one goroutine is never waiting when its slice ends, so slices of 0.2 ms beside pages of 4 ms would still get 5%.
  A class that is behind keeps its worker for up to 1 ms if its slices follow each other closely. That also accounts for Pebble's work between two yields. In `run_queue_test.go` it gets half, and 8/9 under a backlog.
- **One backlog level,** on which each limiter has a named threshold. The limits on unsynced and unmerged runs stay separate, because they refuse only bulk writes.
- **One token bucket,** which may go into debt, for writes, large batches, received snapshots, the link and the disk. `x/time/rate` refuses a request beyond its burst, and the write throttle learns a size only afterwards.
  Two limiters keep their own count, because the bucket would change them: a job's rate limit waits before it admits records, and replica checks earn tokens for each poll, not for the time that a check took.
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

The next rows are three runs each in virtual time, on tests that print their figures instead of asserting them.

| Mechanism | Load | With it | Without it | Decision |
| --- | --- | --- | --- | --- |
| The write throttle | `TestBackloggedClusterSlowsWritesAndKeepsItsLeader`, for 12 s | Longest gap 0.5 to 0.6 s; 808 puts | 7.5 s; 950 puts. With only the stop at level 2: 4.7 s, and 13 to 16 refusals | Kept |
| Deferred acknowledgements | `TestFollowerWithStalledStoreLagsByABoundAndDelaysNoWrite` | 7 MiB unapplied after 4 s; 136 puts | 17 MiB; 137 puts | Kept |
| The limit on a snapshot's rows | A temporary test of one store: a snapshot of 30,000 rows of 1 KB beside 500 writes/s, with 0.2 s to create a table | No write waits. The snapshot takes 6.0 to 6.2 s | A write waits 5.2 s. The snapshot takes 0.8 to 5.2 s | Kept |
| Keeping the log for a follower | `TestRestartedReplicaNeedsOneSnapshotAndIsReadyOnceCaughtUp` | Ready after 6.2 s and 1 snapshot | Not ready after 60 s and 9 snapshots | Kept |

The last rows are three alternating runs of 15 s of `--profile production`, with 3 nodes, 200,000 cached keys, links of 100 Mbit/s, 300 writes/s and 100 unpaced jobs, on a shared host.
A page's time includes its retries.

| Mechanism | Jobs | With it | Without it | Decision |
| --- | --- | --- | --- | --- |
| Short pages after a long wait | Go | Page p99 1.9; 1.7; 1.6 s. 1.1 to 1.2 requests a page. 110,000 to 116,000 records/s | 12.3; 13.9; 13.2 s. 3.9 to 4.1 requests. 108,000 to 115,000 records/s | Kept |
| The gateway's fair share | HTTP | 9,060; 10,229; 8,059 records/s. 2.2 to 2.8 requests a page. Page p99 is still 11 to 12 s | 327; 312; 417 records/s. 56 to 76 requests | Kept |

Batching of syncs has its own entry.
