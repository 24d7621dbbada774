# The tail of write latency during scans

## Problem

`throughput` had a write p99 of 9.9, 11.9 and 13.8 ms on an idle machine, `cold` 28 ms, and the stress variants had never run.

A throwaway patch logged every write over 7 ms, and every sync, flush, compaction, rewrite, removal and long yield of each server.
Overlapping the two showed which activity slow writes belong to. `runtime/trace` then named the goroutines that ran for over 1 ms,
and `perf` the threads and disk requests. "Idle" below is a 32-vCPU guest that ran nothing else. "Shared" is six CPUs of a busy one, on
which the jobs skipped decoding, so that two CPUs could saturate three servers. A figure is one run unless it lists several.
[peers.md](peers.md) has the final series.

## The benchmark was a third of the tail

On the idle machine, a quarter to a half of the slow writes had been sent late, and rewrites and compactions had no more than their share of them.

- **Pass checks.** A writer's thread that woke on the CPU of a check waited for a scheduler tick, up to 7 ms, although other CPUs were idle.
  Giving checks `SCHED_BATCH` and a 100 ms slice changed nothing. A `sched_yield` every 100 µs took the lateness p99 from 3.7 to 0.4 ms, and the write p99 from 7.9 to 4.4 ms (shared, one CPU for the writer).
- **A second wakeup.** The goroutine that slept handed each write to a new one. Sending it itself took the median lateness from 0.2 to 0.1 ms.
- **The host.** The p99 follows the time that the guest waits for its host's CPUs, which 25 busy scanner CPUs provoke:

| Wait for the host in a run of 25 s | 2 s | 6 s | 14 s | 19 s | 26 s | 47 s |
| --- | --- | --- | --- | --- | --- | --- |
| Write p99, ms | 7.6 | 7.9 | 9.2 | 12.2 | 12.3 | 17.7 |

No change in the server removes that. A cheaper client does reduce it, which is one reason for MinLZ below.

## Changes to the server

| Cause | Change | Effect |
| --- | --- | --- |
| BBR's pacing timers were a fifth of the CPU | Reno on loopback connections | Idle, alternating: 2.93, 3.46, 3.39 → 3.91, 4.17, 4.12 million records per CPU-second, together with the next row. Real links gain nothing from it |
| Removing a file discards it at 0.3 ms a MiB, and the disk does nothing else meanwhile | Unlink, then truncate 2 MiB at a time. Flushes, rewrites and removals share a rate limit while the log is written | A removal stalled all syncs for up to 23–48 ms, and now for about 1 ms a step. Removals were in 6–21% of slow writes before, and in 0–1% after. The p99 does not resolve it |
| zstd cost the client 2.1 µs a record | MinLZ with Huffman coding in block files | 0.93 µs, for 8% more bytes (334 → 361). Commit `6ff2f3b` has zstd |
| A cold page's `readahead` kept the processor for 1.5 ms, and `sendfile` then waited for the disk, because `cachestat` counts pages that are still being read | Read 256 KiB at a time with yields, and wait without the processor | These two calls held the processor for 28% of the time in stretches over 0.7 ms. `cold` went from 28 and 14 ms to 5.6 and 7.9 ms, with different key counts and the rows above |
| A compaction that drops merged deltas finds their blocks in the cache and writes nothing, so it ran for 20–40 ms without a yield | Yield before each block, and between the keys of the output | A million deleted keys on tmpfs: worst node's p99 27.5 → 5.9 ms, longest write 92 → 22 ms. Yielding between output keys alone gave 21.8 ms. Yielding in file reads did not help |
| One `sched_yield` of over 1 ms suspended the next ones for 20 times as long, although the node's own threads had caused it | Suspend them only after a sustained loss | Large values, shared, alternating: 16.3, 21.2, 17.3 → 15.0, 16.9, 14.4 ms. Beside a busy process on the same core, 16.5 → 21.0 ms |
| A collection every 1.2 s marks for 10 ms, in slices of up to 3 ms | More headroom (`server/gc.go`) | About 40% fewer collections. `GOGC=400` took large values from 38 to 32 ms; no change in `throughput` was resolved |

A mistake on the way: Pebble's goroutines at first yielded under a lock that pages only tried. While one of them waited for the poller,
pages did not yield at all, and the p99 with large values rose to 33 ms. Making pages wait for the lock gave 12 ms.

## Values of 1 MiB still miss

With `--large-value-share 0.005` the p99 is 12 to 22 ms, and 6 to 12 ms without scans. A large write takes about 12 ms: it is copied several times on one
core, faults in 256 memtable pages, and three nodes write it to one disk. Small writes share its connection, its peer streams and its
sync, and at 7.5 a second it is in flight for a tenth of the time. Yielding by bytes instead of rows, pacing the zero-filling of the log, and counting a large row
less towards a rewrite (rewrites ran 63% of the time instead of 97%) did not resolve in the p99. Nor did pausing background work for 8 ms after each large entry (five alternating runs: 12.8–18.9 ms without, 13.4–18.8 ms with), so that was dropped. Meeting 10 ms probably needs large values to bypass the
shared stream and the shared log, which is a change of the format.

## The limit of cold scans

One core, a cgroup of 370 MiB, a file of 1.5 GiB sent over loopback; ms of CPU a MiB, three rounds:

| Cached, `sendfile` | `readahead`, `sendfile` (kept) | `O_DIRECT`, `write` | 2 MiB folios through `MADV_HUGEPAGE`, `sendfile` |
| --- | --- | --- | --- |
| 0.27–0.30 | 1.12–1.15 | 0.38–0.41 | 0.24–0.28 |

The default `cold` run sends 973 bytes a record and reads 475 of them from the disk, which is 0.65 µs. Writes take 0.27 of the core, so the CPU's limit is 1.1 million records per
CPU-second. The run reached 515,000, or 46% of that, and 617,000 in the final series. Its four nodes read 0.9 GB/s from one disk, on which that direct reader, waiting for each MiB, got 1.3 GB/s.

Allocating and reclaiming 4 KiB pages is a fifth of the server, and the last two columns avoid it. Neither was built. Direct reads would lose the half of
the bytes that jobs now share in the cache, and so halve the disk's limit. A folio of 2 MiB occupies the disk for over 1 ms, and each sync makes three requests behind the reads of four nodes, with 2 ms of margin left.

## The fall to 520,000 on a busy machine

The scheduler was suspected, and is not the cause: it has no feedback from write latency, and loopback is not paced. The jobs lacked CPU.
With two CPUs for them, the servers were 59% busy, of which writes take 45%, and gave 500,000 records per CPU-second. With jobs that skip decoding, the same CPUs gave 3.1 million.
Beside a busy process on each server's core, scans kept 3.5 to 4.1 million per CPU-second.

## Scans under write overload

Shared, on tmpfs, three one-core nodes; without overload scans reach 4.4 million records/s a node.

| Writes | Writes/s | Write p99, ms | Records/s a node |
| --- | --- | --- | --- |
| 15,000/s offered | 14,950 | 18 | 1,580,000 |
| 256 in flight | 41,600 | 18 | 700,000 |
| 4,096 in flight | 48,300 | 167 | 940,000 |

The documented eighth of a core is worth about 550,000 records/s, before compactions take their turns.

## Measurements: writes beside other work

[Measured commits](benchmark.md#measured-commits) gives the notation, and the default commit and hardware.

Each row adds its flags to this command, whose data is cached. The 40 jobs run unless the row says otherwise. The rows with 1 MiB values and with gzip
are of `8950b98`, on a guest with 32 vCPUs, where the two with gzip ran side by side.

```sh
telwick bench nightly --profile production --nodes 3 --keys 400000 --memory-limit 0 --rest-duration 0 --partial-passes \
    --duration 15s --stagger 1s --warm-up-duration 2s --write-only-duration 4s --settle-timeout 4s
```

| Other work | Worst node's write p99, ms | Thousand records/s a node | Stolen during scans, % |
| --- | --- | --- | --- |
| Only the jobs | 8.5; 14.1†; 9.5 | 347; 259; 320 | 0.5; 12; 1.4 |
| Values of 1 MiB: `--large-value-share 0.005` | **18.0; 19.5; 30.8** | 117; 139; 101 | 0; 0; 0 |
| The same without scans | **16.0**; 8.9; **17.3** | | |
| A bulk load without scans: `--bulk-load-duration 10s` | 7.0†; 6.9; 8.3 | | |
| After that load, without scans | 6.1†; 5.9; 7.0 | | |
| After that load | 14.6†; 8.4; 8.8 | 258; 335; 332 | 11; 0.9; 1.8 |
| A bulk load: `--bulk-load-with-scans` | 8.4; 11.1†; 12.6† | 255; 266; 171 | 0.2; 3.7; 4.1 |
| `--scan-interface grpc --scan-compression gzip` | 9.1; **12.3**; 8.3 | 74; 76; 97 | 0.6; 0.2; 0.1 |
| `--scan-interface http --scan-compression gzip` | 9.0; 15.4†; 8.3 | 66; 64; 75 | 0.7; 0.2; 0.2 |
| The same with `zstd` | 8.1 | 86 | 0.1 |
| The same without compression | 9.1 | 73 | 0.7 |

**Missed targets:** on a quiet host, write p99 exceeds 10 ms with large values, and in one of three gRPC runs.
gRPC and HTTP scans stay below 140,000 records/s a node. Large values also cut the scan rate to about a third.

With 128 writing clients, a development build after 0.3.0 gave [10.0 and 9.2 ms](where-the-write-time-goes.md#failures-and-large-values) beside values of 1 MiB, **11.2 and 12.7** beside a node that is killed and returns at 2,000 writes/s a node, and **12.9** in a repair.

A bulk load yields to other writes: it ran at 9,100 to 9,300 keys/s, and at 5,800 to 7,200 beside scans. The first release loaded 78,000 keys/s, at a worst node's p99 of 410† ms (one run, 9% stolen).
