# Comparison with other databases

## Method

`telwick bench nightly` and the program of `test/peers`, on otherwise idle 32-vCPU AMD EPYC guests with one virtual disk: three servers pinned to one core each, three copies, 40 unpaced jobs, and 1,500 durable writes/s offered. Every system runs under the same workers and checks. No run had a violation, though the peers' checks are weaker (see `docs/benchmark.md`).

Telwick is at `379da96`, before the change to log reclamation in `bd4995b`. Its warm runs and `baseline`'s are the whole `throughput` profile, of 60 s. The peers' scans and the cold runs use `--duration 30s --partial-passes --write-only-duration 0s`. Peak runs use `--keys 200000 --duration 12s`. A cell lists every run, in order.

The systems of a scenario alternated on one guest. One guest ran the peak writes, `--profile writes` and the warm run marked †, which is in no median. A second ran warm and warm-tls, and a third the rest.

## Scans

| Scenario | System | Thousand records per server CPU-second | With client CPU | Writes/s | Write p99 |
| --- | --- | --- | --- | --- | --- |
| warm | **Telwick** | **3,601; 3,951; 3,425**; 4,186† | 646; 690; 614; 703† | 1,500 | 6.8; 6.1; **28.4**; 6.1† ms |
| | Telwick at `baseline` | 569; 646; 504 | 322; 366; 289 | 1,500 | 43; 61; 70 ms |
| | MongoDB 8.3.7 | 456; 419; 527 | 254; 245; 308 | 143; 118; 142 | 31; 30; 29 s |
| | Valkey 9.1.0 | 426 | 196 | 1,497 | 38 ms |
| | PostgreSQL 18.6 | 417; 428; 359 | 232; 237; 204 | 460; 495; 467 | 21; 20; 21 s |
| warm-tls | **Telwick** | **1,689; 1,951; 1,713** | 490; 527; 513 | 1,500 | 5.7; 5.3; 5.6 ms |
| | MongoDB | 362 | 201 | 108 | 31 s |
| cold | **Telwick** | **752; 571; 764** | 418; 348; 427 | 1,500 | 4.8; 4.4; 4.9 ms |
| | MongoDB, with twice the memory | 288 | 193 | 97 | 32 s |
| | PostgreSQL | 199 | 129 | 355 | 23 s |

**Telwick's third warm run failed the 10 ms gate.** The guest's vCPUs waited 210 s in all for the host, p99 was 13.3 ms before the scans began, and the writer's own lateness had a p99 of 7.0 ms. `baseline`'s third run waited 13 s, and no other run more than 5 s.

In Telwick's other runs, p99 without scans was 3.6 to 3.9 ms, and the worst node's was at most 0.2 ms above the total. The slowest write took 379 ms in the run marked †, and at most 86 ms otherwise.

A p99 of seconds means that the queue grew for the whole run, and that the scans had CPU time which the full write load would have used. Three of MongoDB's five runs also reported 279 to 937 failed operations, a count that includes writes still queued at the end.

Cold is 2,300,000 random values on each server, under a limit of 512 MiB. MongoDB gets 1 GiB: with its smallest cache, `mongod` holds about 450 MiB, and under 512 MiB the kernel killed one member during the load. That explains why earlier series had no figure for it.

## Peak writes, 256 in flight

| System | Writes/s | p99 |
| --- | --- | --- |
| **Telwick** | **77,184; 72,045; 66,371** | 9.3; 10.2; 11.1 ms |
| Valkey | 26,872; 29,186; 31,144 | 13.7; 12.2; 11.8 ms |

## Against the targets

| Ratio to the fastest peer, of medians | Measured | Required | Aim |
| --- | --- | --- | --- |
| Warm; with TLS | 7.9; 4.7 | 3 | 10 |
| The same with client CPU | 2.5; 2.6 | 1 | 2 |
| Cold | 2.6, and 3.8 against PostgreSQL at equal memory | 2 | |
| Peak writes | 2.5 | 2 | 4 |

The warm figure is 6.3 times `baseline`'s. Against MongoDB's best runs of any series, 527,000 and 394,000 with TLS, the ratios are 6.8 and 4.3.

## Telwick's other shapes

One run each, of 20 s with `--write-only-duration 0s`, except the last three, which are whole profiles.

| Shape | Thousand records per server CPU-second | Write p99; worst node's, ms |
| --- | --- | --- |
| `--hot-key-share 0.5` | 4,988 | 6.7; 6.9 |
| `--zipf 0` | 4,402 | 5.9; 6.2 |
| `--deleted-keys 1000000 --settle-timeout 0s` | 3,188 | 5.4; 5.4 |
| `--faults empty-disk --max-faults 1`: a node is killed and rebuilt | 4,397 | 8.3; **11.8** |
| `--large-value-share 0.005`, which failed the gate | 2,895 | **31.4; 36.6** |
| `--profile paced`: 47 moves, 47 splits, 72 s, 1.042 requests a page | 30 | 4.8; 5.0 |
| `--profile writes`: 0.23 cores a node | | 3.6; 3.7 |
| `--profile cold` | No result | |

The `cold` profile was stopped by a timeout of 140 s for the whole command, load included, and its log was not kept. Whether it was slower than before or only needed a longer timeout is unknown. At `6df4bf6` it gave 617,000 and 5.2; 5.3 ms, with 7 moves and 40 passes in 68 s.

Jobs paced with `--scan-duration` from 40 s to 4 s, for 12 s each. The first point is `--profile writes`, and the last is the run marked †.

| Million records/s | 0 | 0.96 | 2.39 | 4.99 | 8.31 | 10.66 | 12.17, unpaced |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Write p99, ms | 3.6 | 3.9 | 4.9 | 5.4 | 5.6 | 5.5 | 6.1 |

## Earlier series

Medians, in thousand records per server CPU-second. The peers ran for 20 s, and in the second series mostly on other guests.

| Figure | `91b0857` and `dca9ecf` | `6df4bf6` |
| --- | --- | --- |
| Telwick, warm | 3,065 over 60 s; p99 9.9 to 13.8 ms | 4,424 over 40 s; p99 5.9 to 7.1 ms |
| `baseline`; MongoDB; PostgreSQL; Valkey | 501; 501; 469; 475 | 624; 438; 452; 404 |
| With TLS: Telwick; MongoDB; PostgreSQL; Valkey | 1,730; 394; 340; 264 | 2,027 over 20 s; 331; 315; 264 |
| Cold: Telwick; PostgreSQL | 397; 170 | 710; 156 |
| Cold with TLS | Telwick 428; PostgreSQL 163 | Telwick 521 |
| Peak writes/s | Telwick 48,776; Valkey 27,635; PostgreSQL 5,504; MongoDB 1,584 | Telwick 67,342; Valkey 24,526 |
| Write p99 beside values of 1 MiB | | 21.9 and 11.8 ms |
| Write p99 after waits for the host of 7; 45; 61 s | | 11.5; 12.7; 33 ms |

[write-latency.md](write-latency.md) has the work between the two.

**The current warm figure is 19% below that of `6df4bf6`, and 15% with TLS.** The two commits were not timed alternately, so the cause is not established. The current runs are longer, `baseline` was also 9% lower on that guest, and the run marked † is only 5% below. The 20 s shapes are within 5% of their figures at `6df4bf6` (4,987; 4,495; 3,240; 4,330; 2,760), which points to the run length and the host rather than the code.

## What limits these figures

- PostgreSQL and Valkey with TLS, cold runs with TLS, and the peak writes of PostgreSQL and MongoDB were not repeated. Peak writes with TLS were never run.
- Telwick's cold runs read 411, 615 and 394 of a record's 970 bytes from the disk, because the jobs share part of the cache. The run that shared least was the slowest, and is 2.0 times MongoDB's. MongoDB read 1,303 bytes a record, and PostgreSQL 3,881.
- The peers are briefly tuned. On a busy machine, PostgreSQL's peak was 3,040 writes/s with 16 sessions and 1,665 with 64; MongoDB's was 716 with 24 and 795 with 96. Their client CPU is that of their usual Go drivers.

## The last commit against the code before epochs

The headline had fallen from 4.4 million in 40 s runs to 3.6 million in 60 s runs, so `85e2970` and `bd4995b` alternated on one guest. Figures are thousand records per server CPU-second, and write p99 in ms.

| Shape | `85e2970` | `bd4995b` |
| --- | --- | --- |
| `throughput`, 60 s | 3,858; 3,968; 4,167 at 9.0; 6.5; 6.0 | 3,872; 4,200; 4,233 at 9.3; 6.9; 6.1 |
| 1 MiB values, 20 s | 3,170 at 9.7 | 3,014 at **146** |
| The same on the development machine | 3,404; 4,607; 3,467 at 11.6; 7.6; 11.5 | 2,998; 4,413; 3,207 at 13.0; 7.7; 12.9 |

`throughput` did not regress. With 1 MiB values, the new code is 4 to 12% slower in every pair, and had tails of 31 and 146 ms on idle guests that the development machine did not show. The write throttle
and the followers' bound of 4 MiB are suspects; neither was tested. `--profile cold` gave 455 in 118 s, against 617 in 68 s at `6df4bf6` on another guest. Those two were not alternated.

## Measurements: on 8 vCPUs, with MongoDB and PostgreSQL

[Measured commits](benchmark.md#measured-commits) gives the notation, and the default commit and hardware.

Telwick at `64c694e` ran with `--workers-per-job 0`, the client's default, and the peers as in `test/peers/compare.sh`, but with 1.5 million records on a server instead of Telwick's 2.25 million.
Each peer ran first, on the same guest as the Telwick row above it.

| System | Thousand records per server CPU-second | Thousand records/s a node | Write p99 | Disk bytes read for each delivered | Stolen, % |
| --- | --- | --- | --- | --- | --- |
| Telwick, FIFO queue | 594; 604 | 349; 348 | 9.2; 9.2 ms | 0.21; 0.21 | 1.3; 0.8 |
| MongoDB 8.3.7, snappy | 159; 155 | 157; 152 | 56†; 56 s | 2.0; 2.0 | 0.4; 1.2 |
| Telwick, `--link-queue priority` | 564 | 404 | **10.7** ms | 0.22 | 1.3 |
| PostgreSQL 18.6, FIFO queue | 125; 131; 139 | 100; 100; 103 | 41†; 39†; 37 s | 6.3; 5.7; 5.8 | 3.7; 2.4; 0.7 |

Per CPU-second, that is 3.8 times MongoDB and 4.3 times PostgreSQL; over the whole time of the servers' cores, 3.4 and 4.3 times.
Of 1,500 offered writes/s, MongoDB completed under 100 and PostgreSQL under 570. Telwick completed all of its writes.

Pages took 78% of the link with the FIFO queue, and 90% with the priority queue. Disk space was 1.12 to 1.13 times that of freshly loaded data, and at most 1.19 times.
With the profile's own 2 workers a job, on a third guest with 7 and 4% stolen, one run with each queue gave 580 and 522 thousand records per CPU-second,
0.19 and 0.18 bytes read, and a write p99 of 18† and 21† ms.

In the `night` scenario, which is paced to about 72,000 records/s a node, on the same two guests:

| System | Thousand records per server CPU-second | Write p99 | Stolen, % |
| --- | --- | --- | --- |
| Telwick | 228 | 8.1† ms | 3.5 |
| MongoDB, snappy | 95; 96 | 8.9; 14 s | 0.1; 0.5 |
| Telwick | 220 | 8.3† ms | 3.1 |
| PostgreSQL | 165; 181; 201 | 125; 754†; 67 ms | 1.3; 3.2; 0.5 |

**Missed targets:** the paced lead over PostgreSQL is 1.2 times instead of 1.6. With the client's default, disk reads exceed 0.2 bytes for each delivered. With the priority queue, write p99 exceeds 10 ms.
