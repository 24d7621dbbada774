# Comparison with other databases

## Method

`test/peers/compare.sh` on an otherwise idle 32-vCPU AMD EPYC guest with one virtual disk: three servers pinned to one core each, three copies, 40 unpaced jobs, and 1,500 durable writes/s offered. Every system runs under the same workers and checks. No run had a violation, though the peers' checks are weaker (see `docs/benchmark.md`).

Telwick's warm runs are the whole `throughput` profile, of 60 s. The peers' warm runs and all cold runs last 20 s, with `--partial-passes --write-only-duration 0s --settle-timeout 10s`, so their jobs complete no pass. Peak runs use `--keys 200000 --duration 15s`. A cell lists every run. The first of three was at `91b0857`, as was `warm-tls`; the others were at `dca9ecf`.

## Scans

| Scenario | System | Thousand records per server CPU-second | With client CPU | Writes/s | Write p99 |
| --- | --- | --- | --- | --- | --- |
| warm | **Telwick** | **3,158; 3,065; 2,767** | 429; 415; 414 | 1,500 | 9.9; 11.9; 13.8 ms |
| | Telwick at `baseline` | 501 | 303 | 1,495 | 60 ms |
| | MongoDB 8.3.7 | 510; 487; 501 | 284; 272; 281 | 160; 156; 147 | 18 s |
| | Valkey 9.1.0 | 475 | 214 | 1,493 | 33 ms |
| | PostgreSQL 18.6 | 469 | 258 | 534 | 13 s |
| warm-tls | **Telwick** | **1,730** | 381 | 1,503 | 7.9 ms |
| | MongoDB | 394 | 215 | 124 | 19 s |
| | PostgreSQL | 340 | 191 | 515 | 13 s |
| | Valkey | 264 | 134 | 1,495 | 146 ms |
| cold | **Telwick** | **397** | 218 | 1,487 | 28 ms |
| | PostgreSQL | 170 | 110 | 283 | 16 s |
| cold-tls | **Telwick** | **428** | 233 | 1,490 | 14 ms |
| | PostgreSQL | 163 | 103 | 412 | 15 s |

Cold is 2,300,000 random values on each server, under a limit of 512 MiB. A p99 of seconds means that the queue grew for the whole run, and that the scans had CPU time which the full write load would have used.

## Peak writes, 256 in flight

| System | Writes/s | p99 |
| --- | --- | --- |
| **Telwick** | **48,776; 53,229; 47,445** | 15–17 ms |
| Valkey | 28,865; 27,635; 27,295 | 13 ms |
| PostgreSQL | 5,504 | 68 ms |
| MongoDB | 1,584 | 309 ms |

## Against the targets

| Ratio to the fastest peer, of medians | Measured | Required | Aim |
| --- | --- | --- | --- |
| Warm; with TLS | 6.1; 4.4 | 3 | 10 |
| The same with client CPU | 1.5; 1.8 | 1 | 2 |
| Cold; with TLS | 2.3; 2.6 | 2 | |
| Peak writes | **1.8, missed** | 2 | 4 |

Later work raised peak writes to 2.7 times Valkey's; see `write-path.md`.

**Only two of Telwick's six scan runs met the 10 ms limit**, the first warm one and the one with TLS, so the other four do not count as passing runs. In the second and third warm runs the scanners used about 17 CPUs, the guest waited 43 s and 82 s for its host's CPUs (15 s in the first), and the writer's own lateness had a p99 of 3.0 and 3.8 ms, which the latency includes. The cold runs had no such wait.

Telwick's client spends 1.9 µs a record, against 1.0 µs at `baseline`: it decompresses what the server no longer touches. That is why the advantage shrinks once client CPU counts.

## What failed, and what limits these figures

- **MongoDB has no cold figure.** Without TLS it loaded the keys, but not every member confirmed the load before the run's time limit; the cause was not found. With TLS the limit ended it during the load. A smaller run on a busy machine (800,000 keys, 512 MiB) gave 121,000 records per CPU-second, beside PostgreSQL's 116,000.
- Telwick's cold figure is higher with TLS than without, so one run of 20 s, started at most 10 s after the load, does not resolve a difference of 10%. The load's background work may not have ended.
- Peak writes with TLS were not run.
- The machine's load moves the peers' figures by up to a factor of two: while it was busy, Valkey gave 221,000 and PostgreSQL 289,000.
- Telwick's figure moves more. On the busy machine, with a probe p99 of 7 to 8 ms, two 30 s runs at `85ea1e5` gave 509,000 and 540,000. The likely cause is the scheduler reducing scans while writes are slow; it was not confirmed.
- The second of those runs had the writer's pass checks removed, and its lateness was no lower (p99 0.97 ms against 0.80 ms). That was at a sixth of the idle machine's scan rate.
- The peers are briefly tuned. On the busy machine, PostgreSQL's peak was 3,040 writes/s with 16 sessions and 1,665 with 64; MongoDB's was 716 with 24 and 795 with 96. Their client CPU is that of their usual Go drivers.
