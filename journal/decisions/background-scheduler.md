# Scheduling scans so that they do not delay writes

> **Partly superseded** by [flow-control](flow-control.md) and [send-window](send-window.md). Classes now share by time, and a window replaces the limit on the link.

## Problem

Forty unpaced jobs can use all of a node's CPU and all of its link, and write p99 must stay within 10 ms. With one page built at a
time and nothing else, a one-core node had a write p99 of 72 ms on tmpfs and 125 ms on a disk. On a 100 Mbit/s link without pacing it was 3.4 s.

All machines were virtual and noisy: the p99 *without* scans moved between 5 and 24 ms within an hour. Compare only figures in one table.
Unless a table names `bench nightly`, the load was a throwaway program on the Go client: three nodes pinned to one core each, 200,000 photo
records, 1,500 Poisson writes/s timed from their schedule, 40 jobs of two workers, runs of 5 to 7 s, records decoded but not compared with a history.

## CPU: three policies

Commit 817779c has all of them, selected by `TELWICK_BACKGROUND_POLICY`.

- **Idle thread.** Page building and socket writes run on a locked `SCHED_IDLE` thread, which needs `GOMAXPROCS=2`.
- **Feedback duty cycle.** Slices run inline, with sleeps between them. The share falls when a write is slow and rises otherwise.
- **Slices that yield** (kept). While any goroutine is runnable, Go polls the network only every 10 ms, and `runtime.Gosched` does not change that.
  Blocking on an eventfd that is already readable forces a poll at once. Then `Gosched` lets everything that became ready run first. That is
  strict priority in user space, with no sleep. Feedback sets only the slice length: 200 µs, or a seventh of the time that the foreground just took.

Rows in Pebble, on tmpfs, one run each; p99 without scans 5.0 ms:

| Policy | `GOMAXPROCS` | Records per server CPU-second | Write p99, ms |
| --- | --- | --- | --- |
| No yield | 1 | 344,000 | 72 |
| Yield to the poller | 1 | 516,000 | 6.4 |
| Yield to the poller and `sched_yield` | 1 | 609,000 | 5.9 |
| The same | 2 | 384,000 | 7.3 |
| Idle thread | 2 | 292,000 | 16.4 |
| Feedback duty cycle | 1 | 264,000 | 15.1 |

Block files on a disk, `bench nightly --profile throughput --keys 200000 --duration 15s`, all exact, one run each on a busy host. The
writer's own lateness, which the latency includes, had a p99 of 1.0 to 4.3 ms:

| Policy | Records per server CPU-second | Records/s a node | Write p50; p99, ms | p99 without scans, ms |
| --- | --- | --- | --- | --- |
| Feedback duty cycle | 699,000 | 419,000 | 3.6; 12.9 | 9.5 |
| Idle thread | 1,394,000 | 1,299,000 | 2.9; 12.2 | 8.6 |
| Slices that yield | 1,788,000 | 1,578,000 | 4.4; 17.0 | 6.7 |
| The same, with the later changes below (kept) | 1,940,000 | 1,674,000 | 3.3; 11.0 | 6.8 |

The idle thread had the better latency until slices also yielded inside pages and rewrites. No policy met 10 ms in this series.

The idle thread also has no minimum share, and cannot get its priority back without privileges: on a core shared with a busy process it would starve while it holds
a processor, and stall every garbage collection. The duty cycle wastes the core, and it reacts to the wrong cause: on a noisy disk it cut
scans to 90,000–280,000 records/s from over 2 million, and p99 stayed at 13 ms. A second processor cost a third of the records per CPU-second in the first table, so a one-core node runs with
`GOMAXPROCS=1`, Go's default when pinned, and the server also sets it under a cgroup quota of one core.

A wrong turn: one series set `GOMAXPROCS=2` in an environment that the scanners inherited, which halved the offered load. In it the idle thread had the best
p99 (8.1–9.3 ms against 9.9–14.5). We discarded that series.

## One processor and a real disk

On a disk the same code used only 65% of the core, with a p99 of 20–39 ms. A goroutine in `fdatasync` keeps its processor until the runtime's monitor
thread takes it, and that thread sleeps for up to 10 ms. The whole node stopped for every sync.

| Change | Effect |
| --- | --- |
| Release the processor before each sync (`entersyscallblock`) | Core use 74–78% → 96–98%. No gain in p99 (14–24 → 19–21 ms); p50 rose from 5 to 7.5 ms |
| Sync the log on a dedicated thread with a 100 µs kernel slice | p99 13.5 → 9.3 ms, one run each. A trace had shown half of all sync time in syncs of over 2 ms: a thread that has just built pages waits for a scheduler tick after each disk wait |
| Drop `sched_yield` again | p99 9.3 → 12.0 and 13.4 ms, so it stays. It backs off when the core proves to be shared |
| Yield inside page building and rewrites, release the processor for uncached reads, write back every 512 KiB, and an 8 MiB entry cache (measured together) | p50 4.2 → 3.2–3.4 ms, p99 9.0 → 7.7–8.1 ms, against 5.4 ms without scans. In a noisier period, no difference: 12.7–13.4 ms against 13.3, and 8.4 without scans |
| The same, on `bench nightly --profile cold` with 700,000 keys and 256 MiB | p99 524 → 18 ms, but on different machines |
| `GOGC=400` | No change in p99, and 100 MB more memory. Not kept |
| Size the descriptor table at startup | Aimed at single stalls of 12–28 ms in `accept` that traces showed. Not measured |

With 20,000 writes/s offered, scans kept 1.28 million of the 2.16 million records/s that they reach alone, and write p99 was 35 ms.

## Network

Six nodes of 2 cores, 500 writes/s a node, and 40 jobs on four other machines. The virtual network runs on the nodes' own cores and carries about 160 MB/s a node.

| Fixed limit, MB/s a node | No scans | 10 | 25 | 50 | 80 |
| --- | --- | --- | --- | --- | --- |
| Write p99, ms | 24 | 27 | 55 | 49 | 69 |
| Writes over 7 ms at the leader | | 2–3% | 3–5% | 5% | 9% |
| Median of TCP's smoothed minus minimum round trip, ms | | 5.1 | 3.4 | 2.1 | 2.6 |

The first pacer lowered its limit whenever writes were slow and that round-trip excess passed 1 ms. It collapsed to nothing, for two reasons that the table shows.
Some writes are slow at any rate. And the excess *grows* as the limit falls, because the receiver delays its acknowledgement of one small burst until the next.
Then 30 pages shared the trickle, each outlived its client's timeout, and no job advanced at all.

What replaced it:

- A startup phase measures the link. Slow writes can then lower the limit only to a third of that. Only a queue that exceeds the acknowledgement
  delay by 10 ms, and does not drain, lowers the estimate itself.
- One page more than there are background cores is in progress, not counting pages that wait for their client. The others wait unbuilt, and are refused before the client would give up.
  After a long wait a page is short, so that every job advances.
- `TCP_NOTSENT_LOWAT` bounds the kernel's memory for a stalled client. We did not try `SO_MAX_PACING_RATE`: it limits one socket, and the limit is the node's.

| Link | Scans | Records/s a node | Write p99 with scans; without, ms |
| --- | --- | --- | --- |
| Full speed | Unpaced | 410,000 | 66; 32 |
| Full speed | Paced, two runs | 146,000–183,000 | 37–39; 32 |
| Full speed, `bench nightly` with 7–9 moves and splits in 30 s, exact | Paced, two runs | 98,000; 105,000 | 26, 29; 16, 23 |
| 100 Mbit/s | Unpaced | 28,000 | 3,400; 48 |
| 100 Mbit/s | Paced | 12,000 | 70; 48 |
| 100 Mbit/s, a quieter period, the final pacer | Paced | 13,000 | 222 (23–28 each second after the first 5 s); 19 |

The target of 74,000 records/s a node is met. A p99 of 10 ms is not, with or without scans, on these machines. Because their writes are always slow by
that measure, the pacer stays at its minimum share. Its first measurement of a slow link delays writes by up to a second for a few seconds; `scaling.md` describes the pacer that replaced this one.

A model of a link, now a test, found two more faults: draining the startup's queue lowered the estimate, and a link that had become slower was filled again every few seconds.

## Memory

With 400 scanners on three nodes, half of which never read, granted memory reached its limit of 32 MiB, and a node's peak RSS was 132 MB against 106–109 MB with one scanner or none. The others read
1.1 million records/s in total. Dropping a stalled client only while others wait for memory spares a client that merely pauses.
