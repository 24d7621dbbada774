# The measurements of release 0.4.0

## Problem

The manual's figures were of dozens of commits, and several targets had never been measured. [The page](../../docs/performance.md) now has one commit, **`7b98a735`**, beside `eebdd1a`.
Only fixes followed it. Each table came from a fresh AMD EPYC guest with 32 vCPUs; the cached `dense` at 2,500 writes/s and the full `dense` shared that of the latency runs.

## Commands

These are flags of `telwick bench nightly`. Release 0.3.0 ran by `--server-binary`, with the same clients. Peers had the flags of `test/peers/compare.sh` too.

| Run | Flags |
| --- | --- |
| `night` | `--profile night --duration 20s --partial-passes --write-only-duration 3s --warm-up-duration 4s --settle-timeout 6s`, on 10 or 11 CPUs. Telwick, 0.3.0 and Valkey ran side by side and changed positions; the three runs of PostgreSQL ran together afterwards |
| `production` | `--profile production --partial-passes --duration 25s --stagger 10s --rest-duration 0 --write-only-duration 0 --settle-timeout 45s` |
| `dense`, cached | `--profile dense --keys 1000000 --memory-limit 0 --server-argument=--memory=2GiB --write-only-duration 0 --warm-up-duration 4s --change-interval 0 --duration 18s --settle-timeout 15s`, and `--write-rate 15000` for 5,000 a node |
| `dense`, 20 million | `--profile dense --store DIRECTORY --write-only-duration 0 --warm-up-duration 8s --duration 30s --settle-timeout 270s --write-rate 15000`. The run at 2,500 reused that store with `--settle-timeout 20s`, which ended before the servers were idle |
| Beside other work | `--profile production --nodes 3 --keys 400000 --memory-limit 0 --rest-duration 0 --partial-passes --duration 15s --stagger 1s --warm-up-duration 3s --write-only-duration 0 --settle-timeout 4s`, on 16 CPUs, and one of the next four rows |
| Listings | `--listing-rate 100` |
| 1 MiB | `--large-value-share 0.005` |
| Kill | `--write-rate 6000 --server-argument=--memory=1GiB --faults kill --max-faults 1 --fault-interval 2s` |
| Repair | `--faults empty-disk --max-faults 1 --fault-interval 2s` |

```sh
export TMPDIR=/dev/shm
go test ./test/benchmarks -run '^$' -bench 'Moves/telwick/^[un]' -benchtime 1x -loaded-keys 2000000 -link-mbit 1000
go test ./test/benchmarks -run '^$' -bench ClientFleet -benchtime 1x
go test ./test/benchmarks -run '^$' -bench 'Interfaces/1KB/(page=1000$|scan|get|put|batch)' -benchtime 400ms
go test ./test/promises -run '^$' -bench Failover -benchtime 1x
```

Those four ran while the 20 million records were loaded and rewritten, on other CPUs than that cluster's servers.

## After a bulk load

Nodes rewrite the loaded files on one core each: for about 18 s in `production`, and for 186 to over 200 s with 20 million records. Earlier runs of `production` waited only 10 s, and so measured some of that work.

| One run each, at `6aa2636a` for the short wait and `a6a92f03` for the long one | `--settle-timeout` | Thousand records per CPU-second | Cores a node | Write p99, ms |
| --- | --- | --- | --- | --- |
| `production`; with 0.3.0 | 10s | 459; 363 | 0.76; 0.77 | 9.5; 13.2 |
| | 45s | 544; 411 | 0.67; 0.76 | 9.5; 11.6 |
| `dense`, 20 million, 2,500 writes/s, on a reused store | 30s | 61 | 1.46 | 14.7 |
| The same on a new store, with a quiet host | 200s | **122** | 0.74 | **9.3** |
| 5,000 writes/s, 5% stolen | 30s | 60, at half the scan rate | 1.61 | 299 |

So a full `dense` node has held 10 ms at 2,500 writes/s once, and never at 5,000. No run at 5,000 had both a quiet host and finished rewrites.
The profile of the run with 122 was flat: system calls 45%, the loop 37%, softirqs 19%, the scheduler 14% and pages 13%, which overlap.

## Twenty nodes

`night` with `--nodes 20 --keys 1480000 --directory /dev/shm`. On the disk, with 44 to 55% stolen, both versions fell seconds behind.

| Servers | Warm-up | Thousand records per CPU-second | Worst node's write p99, ms | The writer's lateness p99, ms |
| --- | --- | --- | --- | --- |
| `a6a92f03`; 0.3.0 | 4 s | 227; 162, a ratio of 1.40 | 249; 218 | 220; 184 |
| Two later builds | 12 s | 239; 230 | 59; 142 | 15; 74 |

I guessed first handshakes, but a longer warm-up did not help. In both later runs one period of 5 s had a p99 of over 130 ms, and the others 9 to 12.
`GODEBUG=gctrace=1` showed a collection of the writer in that period, which marked for 272 ms on its 4 CPUs. So the p99 is the load generator's, and the servers' own is probably just over 10 ms.

## Shortly before that commit

One run each, of builds from `6aa2636a` on. Rows of `night` ran three at a time.

| Run | Result | Target |
| --- | --- | --- |
| `BenchmarkControlPlane -nodes 1000 -partitions 6000 -gc-percent 50 -add-nodes 0 -zone-downtime 0` | A lost zone is repaired 52 s after its first move, and no sample had an unavailable partition. The idle controller takes 7.1% of a core | 120 s; 8% |
| `BenchmarkClientFleet`, on the disk | 2% less CPU than with one client | At most 15% more |
| `night --cut-interval 5s --listing-rate 100` | Write p99 7.9 ms; pauses of at most 1.3 ms; listings' p99 3.6 ms | 10; 10; 20 ms |
| `night --scan-interface gateway` | 306,000 records per CPU-second, at 8.5 ms | 1.3 times the Go client's CPU; 10 ms |
| `BenchmarkAtomicBatches/counter` at `0045f4be`, on tmpfs, three runs | 20,300 to 24,000 adds/s through gRPC, and 20,500 to 25,700 through HTTP | 15,000 |

| `night`, this build; 0.3.0 | Thousand records per CPU-second | Write p99, ms | Write p99.9, ms | Get p50, ms |
| --- | --- | --- | --- | --- |
| `--zipf 0.99` | 319; 180 | 7.7; 7.5 | 9.5; 9.5 | 1.03; 1.06 |
| `--random-values --scan-duration 80s` | 139; 88 | 8.7; 8.8 | 11.1; 11.6 | 1.02; 1.14 |

Those latencies are within the allowed 15% of 0.3.0. Sequential puts, failover and a disk with 2 ms syncs were not compared with such data.

The runs beside a kill, a repair and values of 1 MiB gave a p99 of 12.7, 11.8 and 10.2 ms on another guest, also two at a time. The manual's are worse; whether the guest or the later commits cause that was not tested.

## Peers that gave no figure

- The disk's readahead was 8 MiB, and changing it was not permitted. So PostgreSQL and MongoDB did not run in `production`.
- In the cached `dense`, beside a Valkey run, PostgreSQL completed 1,349 of 7,500 and 594 of 15,000 writes/s, at 127 and 215 thousand records per CPU-second. The best peer's figure needs the writes, so the manual compares with Valkey.
- Valkey completed 26 to 96% of 7,500 writes/s there. One of its four runs at that rate, and its only one at 15,000, ended with an error whose cause was not kept.
- MongoDB's only `night` exceeded the 80 s that it was given.
