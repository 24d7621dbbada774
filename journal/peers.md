# Comparison with other databases

## Method

`telwick bench nightly` and the program of `test/peers`, on otherwise idle 32-vCPU AMD EPYC guests with one virtual disk: three servers pinned to one core each, three copies, 40 unpaced jobs, and 1,500 durable writes/s offered. Every system runs under the same workers and checks. No run had a violation, though the peers' checks are weaker (see `docs/benchmark.md`).

Telwick is at `6df4bf6`. Its warm runs last 40 s, and 20 s with TLS; `baseline` runs until every job has completed a pass. The peers' scans and the cold runs last 20 s with `--partial-passes`, so their jobs complete no pass. Peak runs use `--keys 200000 --duration 12s`. A cell lists every run, except those under "Contended hosts".

Unmarked warm and peak runs alternated on one guest. Runs marked † were on other guests of the same kind, within the same hour and at a slightly earlier commit.

## Scans

| Scenario | System | Thousand records per server CPU-second | With client CPU | Writes/s | Write p99 |
| --- | --- | --- | --- | --- | --- |
| warm | **Telwick** | **4,232; 4,424; 4,475**; 4,082† | 691; 715; 722; 667† | 1,500 | 7.1; 5.9; 6.0; 6.6† ms |
| | Telwick at `baseline` | 624; 695; 530 | 343; 388; 305 | 1,500 | 17.2; 6.6; 53.2 ms |
| | PostgreSQL 18.6 | 465; 421; 452† | 252; 233; 251† | 500 | 14 s |
| | MongoDB 8.3.7 | 438† | 242 | 144 | 21 s |
| | Valkey 9.1.0 | 404† | 180 | 1,500 | 42 ms |
| warm-tls | **Telwick** | **2,027; 1,952; 2,316** | 544; 539; 598 | 1,500 | 5.3; 5.4; 4.8 ms |
| | MongoDB | 331† | 172 | 115 | 26 s |
| | PostgreSQL | 315† | 174 | 463 | 14 s |
| | Valkey | 264† | 129 | 1,503 | 143 ms |
| cold | **Telwick** | **757; 710; 665†** | 417; 404; 370† | 1,500 | 5.2; 4.8; 5.9† ms |
| | PostgreSQL | 156† | 102 | 344 | 16 s |
| cold-tls | **Telwick** | **521** | 282 | 1,513 | 4.6 ms |

Telwick's warm p99 without scans was 3.7 to 4.1 ms, and its worst node's was at most 0.3 ms above the total. Cold is 2,300,000 random values on each server, under a limit of 512 MiB. A p99 of seconds means that the queue grew for the whole run, and that the scans had CPU time which the full write load would have used.

## Peak writes, 256 in flight

| System | Writes/s | p99 |
| --- | --- | --- |
| **Telwick** | **73,885; 67,342; 48,548** | 10; 10; 20 ms |
| Valkey | 32,146; 24,526; 24,302 | 11; 15; 15 ms |

An earlier series gave 5,504 for PostgreSQL and 1,584 for MongoDB.

## Against the targets

| Ratio to the fastest peer, of medians | Measured | Required | Aim |
| --- | --- | --- | --- |
| Warm; with TLS | 9.8; 6.1 | 3 | 10 |
| The same with client CPU | 2.8; 3.1 | 1 | 2 |
| Cold | 4.6 | 2 | |
| Peak writes | 2.7 | 2 | 4 |

The warm figure is 7.1 times `baseline`'s. In the series before the work of [write-latency.md](write-latency.md), MongoDB was the fastest peer, at 501,000, and 394,000 with TLS. Against those the ratios are 8.8 and 5.1. Telwick then gave 3.07 million, and met 10 ms in two of six runs.

## Telwick's other shapes

One run each, of 15 to 20 s unless it says otherwise.

| Shape | Thousand records per server CPU-second | Write p99; worst node's, ms |
| --- | --- | --- |
| `--hot-key-share 0.5` | 4,987 | 6.7; 6.8 |
| `--zipf 0` | 4,495 | 6.0; 6.0 |
| `--deleted-keys 1000000 --settle-timeout 0s` | 3,240 | 6.0; 6.0 |
| `--faults empty-disk --max-faults 1`: a node is killed and rebuilt | 4,330 | 8.1; **12.1** |
| `--large-value-share 0.005` | 2,760; 2,230† | **21.9; 23.0**, and **11.8; 14.3**† |
| `--profile cold`: 4 nodes, 7 moves, 6 splits, 40 passes in 68 s | 617 | 5.2; 5.3 |
| `--profile paced`: 48 moves, 47 splits, 71 s. **It failed its gate of 1.05 requests a page, with 1.059** | 31 | 4.5; 4.6 |
| `--profile writes`: 0.24 cores a node | | 3.8; 3.8 |

Jobs paced with `--scan-duration`, 12 s each:

| Million records/s | 0 | 0.96 | 2.40 | 5.00 | 7.84 | 10.67 | 12.88, unpaced |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Write p99, ms | 3.8 | 5.5 | 5.6 | 5.0 | 5.6 | **11.5** | 5.9 |

## Contended hosts

The 10 ms limit holds only while the guest gets its CPUs. In the paced run at 10.67 million, it waited 7 s for its host, and the writer's own lateness had a p99 of 1.9 ms. Two series met worse hosts:

| Run | Wait for the host | Thousand records per server CPU-second | Write p99 |
| --- | --- | --- | --- |
| Telwick, warm-tls | 61 s | 1,687 | 33 ms |
| Telwick, cold | 45 s | 616 | 12.7 ms |
| PostgreSQL; MongoDB; Valkey, warm-tls | 72; 140; 316 s | 255; 227; 193 | |
| PostgreSQL, cold | 101 s | 148 | |
| Valkey, peak: 21,152 writes/s | 5 s | | 17 ms |

MongoDB's TLS run in the first table waited 34 s, so it probably understates MongoDB.

## What limits these figures

- **MongoDB has no cold figure.** In the earlier series it did not confirm the load in time, and it was not tried again. A smaller run on a busy machine (800,000 keys, 512 MiB) gave 121,000 records per CPU-second, beside PostgreSQL's 116,000.
- PostgreSQL's cold run with TLS, 163,000, is from the earlier series. Peak writes with TLS were not run.
- Cold runs read about 400 of a record's 970 bytes from the disk, because the jobs share part of the cache.
- The peers are briefly tuned. On a busy machine, PostgreSQL's peak was 3,040 writes/s with 16 sessions and 1,665 with 64; MongoDB's was 716 with 24 and 795 with 96. Their client CPU is that of their usual Go drivers.
