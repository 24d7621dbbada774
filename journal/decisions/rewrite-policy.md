# Rewriting with symbol blocks

> **Partly superseded** by [later-rewrites](later-rewrites.md). The thresholds are higher now.

## Problem

[Epochs](delta-compaction.md) assumed that a rewrite costs 4.8 µs a record, and let the deltas reach half of the files. With symbol blocks a rewrite copies records, at under 1 µs.
Files also became smaller while deltas stayed uncompressed, so the disk space under heavy writes rose to 3.4 times that of loaded data. Large nodes still failed after 30 minutes of overload.

## Smaller, compressed deltas

`BenchmarkSteadyState` at a scale of 8 on two cores and a real disk, with 20,000 writes/s and 10 scanned records a write. One run each.

| Version | Peak disk over loaded | Table bytes a byte | Page, µs a record | CPU a write, µs | Time stalled |
| --- | --- | --- | --- | --- | --- |
| Before (`e9110ff`) | 3.38 | 2.95 | 2.84 | 59.2 | 10.8% |
| Earlier rewrites, each epoch compacted once | 1.75 | 2.62 | 1.78 | 59.5 | 0.3% |
| **Also MinLZ in that compaction** (kept) | 1.43 | 1.80 | 1.92 | 61.5 | 0.2% |

The CPU did not fall, as I had expected. The first row had not finished a cycle of rewrites, and at this scale the choice of a symbol table, which has a fixed cost for each
file, is 40% of a rewrite. Compression leaves 0.6 of the bytes for about 2 µs a write. Flushed tables stay uncompressed, because they last for only one epoch.

The largest remaining cost is encoding delta rows with symbols, in pages and in rewrites: a fifth of the profile. Storing them encoded would tie each row to one table, and was not tried.

At a night's rate, `--profile production --jobs 0 --age-share 0 --duration 150s` covers over two cycles. At `21e10e6` the space was 1.10 times that of loaded data, and at most 1.17.
One pair of such runs side by side, with 3 nodes and 1.5 million keys, each aged to its own steady state:

| Version | Space over loaded; at most | Process; core time a write, µs | Worst node's write p99, ms |
| --- | --- | --- | --- |
| `e9110ff` | 1.83; 2.09 | 473; 545 | 7.7 |
| `baa6d7e` | 1.12; 1.16 | 510; 562 | 8.0 |

So the space may cost up to 8% more CPU without scans. The commits also differ elsewhere.

`BenchmarkBatchLoad` with 4 million keys and `-node-memory 2GiB`, one run each: a node wrote 4.0 bytes for each loaded byte at 67,000 keys/s in the first release, and 3.1 at 80,000 now.
The log and the flush account for 2 of them.

## A constant rate

Uniform writes make all segments due together. The first version held the mean of the deltas at half of the threshold. A model of 100 segments showed that this still
leaves 32 due in one step of the first cycle. The policy now sorts the segments, and starts early if a constant rate would reach any of them too late; the model then has at most 3.

## Overload

Four 2-core machines with 16 GB of records each, `--memory 2GiB` and 4 jobs, at `4ffb6d6`. At 6,000 writes/s a node, the rate held for 7 minutes and then fell to between a fifth and two thirds.

The records had been loaded as column blocks, so the first cycle encoded all of them, at about ten times the cost of a later one. The node with the most stolen CPU time reached the limit of 24 epochs.
Its current epoch then grew to 2.7 GB and was compacted again after every 12 flushes, which took the CPU from the rewrites that would have ended it. Size estimates took another 65 s.

A late rewrite is cheaper for each row, and an overlong epoch is not. So a segment may now have 48 epochs, and writes slow down gradually from 36. A segment whose rewrite has failed does
not count. A large part is measured again only after writes of its whole size.

Three one-core servers reproduce the collapse in 210 s: `--profile paced --nodes 3 --cores-per-node 1 --tls --keys 3000000 --server-argument=--memory=256MiB --memory-limit 640MiB --jobs 4
--workers-per-job 4 --scan-duration 120s --partial-passes --zipf 0 --duration 210s --closed-loop-writers 256 --settle-timeout 1s`. One pair of runs, side by side:

| Version | Writes/s | In the worst 15 s | Write p99; longest, ms |
| --- | --- | --- | --- |
| 24 epochs (`371fde4`) | 19,100 | 7,000 | 144; 2,572 |
| **48 epochs, slowed from 36, fewer early flushes and estimates** (kept) | 21,200 | 17,000 | 46; 418 |

The peak RSS was 265 and 260 MiB, which exceeds `--memory`: Pebble held about 70 MiB outside the heap, where the plan allowed 64. With a quarter more set aside, a run of 160 s without TLS peaked at 249 MiB.
Its live heap was 71 MiB and still growing, of which the tables of request IDs took 19.

## Measurements: storage

[Measured commits](benchmark.md#measured-commits) gives the notation, and the default commit and hardware.

`BenchmarkAging` drives one store with `--memory 2GiB` at the rates of `dense`, and verifies every record after a restart. The two sizes ran side by side on tmpfs, on a loaded guest with 32 vCPUs,
once at `096348e` and once at `1454d6e`. Each run measured 30 million uniform overwrites, after as many to warm up.

```sh
MALLOC_ARENA_MAX=1 MALLOC_MMAP_THRESHOLD_=524288 go test ./internal/storage -run '^$' -bench 'Aging$' -benchtime 1x -timeout 0 -cpu 6 \
    -aging-records 100000000 -aging-warm-up 0.3 -aging-length 0.3    # 34 GiB in $TMPDIR; for 20 million, both shares are 1.5
```

| Records | 20 million | 100 million |
| --- | --- | --- |
| CPU an applied write, with its pages and rewrites, µs | 21.7; 23.3 | 24.9; 26.8 |
| Bytes written for it, without the log | 1,990; 1,990 | 2,230; 2,260 |
| Space over that of the loaded store: mean (peak), in both runs | 1.27 (1.31) | 1.27 (1.29) |
| Peak RSS, MiB, with 4 bytes a record for the benchmark's checks | 759; 756 | 1,591; 1,579 |
| CPU a get, µs | 21; 22 | 34; 28 |
| The same just after a restart, without key filters | 39; 42 | 121; 115 |

**With the log, three servers wrote 3,260 bytes for each write on each replica,** and about 3,500 reached the device. The store took 1.33 times its loaded size, and at most 1.37. That is one exact run of a development build, over about three cycles of rewrites
on 8 vCPUs, with a fifth of the data and the memory, in which 5% of the writes delete. Its clients were too slow to measure latency.

```sh
telwick bench nightly --profile dense --keys 4000000 --server-argument=--memory=410MiB --memory-limit 0 --link-mbit 0 --tls=false --warm-up-duration 60s --duration 380s
```

The aim of 2.5 KB with a space of 1.25 is missed. With incompressible values, a write costs 6.3 KB without the log, because nothing shrinks.
