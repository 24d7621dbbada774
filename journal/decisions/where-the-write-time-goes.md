# Where the time goes after the new write path

## Question

What did each step of the write path gain, and what still stands between it and a p99 of 10 ms? The [run on 450 servers](where-the-time-goes.md) has not been repeated.
These runs had three nodes and 128 writing clients, on an AMD EPYC guest with 32 vCPUs and nothing else. Each pair alternated three times. The host's speed varied by 20% between runs, so a smaller difference shows nothing.

| Name | Flags of `telwick bench nightly` |
| --- | --- |
| night | `--profile night --duration 20s --partial-passes --write-only-duration 4s --warm-up-duration 4s` |
| dense | `--profile dense --keys 1000000 --memory-limit 0 --server-argument=--memory=2GiB --write-only-duration 0 --warm-up-duration 4s --change-interval 0 --duration 18s --write-rate 15000 --settle-timeout 15s` |
| scans | `--profile production --nodes 3 --keys 400000 --memory-limit 0 --rest-duration 0 --partial-passes --duration 15s --stagger 1s --warm-up-duration 3s --write-only-duration 0s --settle-timeout 4s` |

## Each step

| Step | Run | Thousand records per CPU-second, before | After | Worst node's write p99 after, ms |
| --- | --- | --- | --- | --- |
| [Cycle](write-cycle.md) and GC headroom, over 0.3.0, for 25 s | night | 172; 185; 195 | 167; 196; 195 | 10.0; 8.8; 9.5 |
| Cycle and [active follower](active-follower.md) | night | 184; 208; 185 | 231; 222; 203 | 8.0; 8.0; 8.7 |
| [Direct log](direct-log.md) | night | 229; 213; 213 | 263; 258; 249 | 9.9; 8.0; 8.9 |
| [Encoding in the client](encode-once.md) | night | 253; 256; 271 | 249; 277; 258 | 8.9; 10.5; 10.2 |
| [Send window](send-window.md) | scans | 526; 589; 606 | 622; 582; 597 | 11.5; 11.1; 11.4 |

Cheaper pages, the request index and cheaper rewrites have no run of their own. The limit of a night's write is about 102 µs without a store, by a prototype, and it now takes 324 to 344.
With 256 writes in flight and TLS, a write takes 39; 37; 37 µs, against 62; 53; 53 in 0.3.0.

## The tail

| Cause | Evidence | Outcome |
| --- | --- | --- |
| After a split, each client's refused write and its retry both waited for a cycle | 0.4 to 0.5% of night's writes were slow outside the leader, at a p99 of 10.1; 10.2; 9.9 ms | A retry bypasses the cycle. With the adaptive period, 8.5; 8.1; 8.4 |
| The load generator had three CPUs | Its own delay in dense had a p99 of 2 to 7 ms, and 0.5 to 0.8 with eight | Earlier p99s of dense are invalid |
| A log sync of over 3 ms | It overlapped half of the slow writes in traces of scans and dense | See below |
| Long rounds of the loop in dense, beside flushes and collections | Rounds over 1 ms take 13 to 17% of the time, and overlap 54 to 81% of the slow writes | Partly wrong; see [below](#the-tail-of-dense) |

The disk's interrupts go to a CPU of the jobs. I guessed that the kernel thread which finishes a write of `io_uring` waits there, and tested that at `84573707`:

| Variant | scans: p99, ms | Slow by their own sync, % | dense: p99, ms |
| --- | --- | --- | --- |
| As shipped | 9.2; 8.3; 8.4 | 0.29; 0.12; 0.07 | Not run |
| No job runs on that CPU | 8.3; 8.3; 8.6 | 0.07; under 0.07; 0.11 | 10.7; 13.0; 11.7 |
| The sync thread writes instead of `io_uring` | 8.4; 8.1; 8.3 | Under 0.04 | 13.7; 10.1; 9.9 |

So the ring adds a few slow syncs, but too few to explain the miss. Scans had fallen from about 11 ms before this test, by spaced steps and a shorter period on a busy link, and dense misses without the ring too.
Without the ring, dense gave 158; 157; 156 thousand records per CPU-second against 165; 152; 165.

### The tail of dense

With [huge pages](huge-pages.md), I timed each round of the loop. In two runs with 0.4% stolen, rounds over 2 ms took 0.7 and 1.0% of the time, and collections at most 0.04%. Most of the rest was off the CPU or in page faults.
The larger cause is the ordinary round: the loop is 44 to 47% busy, so a write takes 3 ms beyond its wait for the cycle, and acknowledgements arrive in the half that was meant to be idle.

Whole runs vary too much to rank small changes. So a prototype switched all nodes among 12 variants every 400 ms, in two runs of 75 s at a period of 2.5 ms. Latencies are the leader's.

| Variant | Mean latency in the median period, ms | Writes over 7 ms, % | Verdict |
| --- | --- | --- | --- |
| Unchanged | 3.93; 3.41 | 9.8; 2.9 | |
| Range of five without a clear effect: later hedges, no wait for a peer's append, another way to wake the loop, always the ring, never the ring | 3.76 to 3.93; 3.46 to 3.76 | 4.1 to 8.2; 2.9 to 4.2 | They show the noise |
| **Background work yields every 80 µs instead of 200** | 3.52; 3.40 | 2.5; 2.4 | Kept on several processors |
| **A worker commits to the store** | 3.57; 3.39 | 2.7; 2.6 | Kept on several processors, for commits in the idle half |
| Only followers' commits | 3.62; 3.51 | 5.1; 2.7 | |
| A send window of one packet instead of two | 3.51; 3.33 | 3.4; 1.5 | Not kept. By reasoning, the window would then limit the rate that it measures, and shrink further |
| A period of 1.6 ms | 3.35; 3.44 | 1.9; 3.5 | A tenth more CPU |
| A period of 3.3 ms | 3.94; 3.80 | 4.5; 4.4 | |

With both kept changes, whole runs gave a p99 of 15.4, 9.7 and 15.1 ms, the last at 5% stolen. **So they do not show the gain, and the target stays missed.**

The loop on a locked thread with a third processor gave 133 and 136 thousand records per CPU-second, at 11 and 4% stolen, so those runs decide nothing. On one processor the node reached a fifth of the usual records per CPU-second.

**The "failed or unsent" writes.** Two earlier runs had 83 and 60. The load generator had ten schedules, each of which sleeps in a system call with a processor, and only eight processors. When it was over 10 ms late at the end of a phase, it counted the rest as unsent.
With that generator, one of four short runs had 372 unsent writes, and none that was rejected or had an unknown outcome. With `bc22fb65`, which adds a processor for each schedule, 14 runs had none of any kind. The reports of the two runs were not kept, so this is their likely cause, and no proof.

### Failures and large values

These runs add flags to `scans`, for 12 to 15 s. A trace of each slow write and each dial found one defect. After a disk's replacement, every client repeated a TLS handshake with the new node once a second, for the ID of the former one.
Its first write there then took 22 ms, for a lookup and a backoff. It now connects to the successor and reads its directory.

| Scenario | Flags | Worst node's p99, ms | With the shortest period for up to 4 s after a large value, a failure or a return (`7bd14a5a`) |
| --- | --- | --- | --- |
| Values of 1 MiB | `--large-value-share 0.005` | 10.0; 9.2 | 9.0; 9.2 |
| A node is killed and returns | `--write-rate 6000 --server-argument=--memory=1GiB --faults kill --max-faults 1 --fault-interval 2s` | 11.2; 12.7 | 13.7; 13.8 |
| Repair | `--faults empty-disk --max-faults 1 --fault-interval 2s` | | 12.9 |

I had expected 2.4 ms from that rule, but the median did not move, so the period was mostly short already. It was removed. After the kill, 0.5 to 0.7% of the writes are slow by a sync, and as many by a follower, while two one-core nodes do the work of three.

## What remains

`perf record -e cpu-clock -g` for 10 s, before huge pages in `night` and with them in the others, on 4 CPUs of a shared Xeon guest whose speed varied by half. So compare shares only within a column.
The last column is one two-core node at 3,500 writes/s, with 20 scanned records for each write.

| Share of the servers' time, % | night | production, on 3 nodes | dense |
| --- | --- | --- | --- |
| The loop: reading clients, and sending replies and messages | 14 | 6 | 16 |
| The loop: Raft, groups, applies, commits and ticks | 29 | 16 | 30 |
| Reading peers | 7 | 5 | 6 |
| Writing the log | 7 | 4 | 3 |
| The scheduler, the poller and the runtime's monitor | 11 | 8 | 10 |
| Building pages | 5 | 20 | 5 |
| Sending pages, of which AES-GCM | 12; 4 | 24; 7 | 4; 1 |
| Rewrites, flushes and compactions | 4 | 2 | 17 |
| Gets, handshakes, collection and the rest | 11 | 15 | 9 |

etcd raft with its allocations is 7% of `night`, and all allocation 5%. No change that I found would gain over 2%, except a record layer and a cipher of our own: about 4% of `night` and 8% of `production`, by the profile.
The [two copies within TLS](page-floor.md#the-copies-stay) are 1.3 and 2.4% of those. A longer period and a profile-guided build [gained nothing](huge-pages.md).

## Earlier figures

These were the manual's figures. All but the first section precede release 0.3.0, and had one writing client.

### Before huge pages

`ac561403` against 0.3.0, with the columns of [the later runs](production-benchmark.md#measurements-production). The ratios were 1.29 in `production`, and 1.92 over Valkey in `night`.
`cdcb6e27` gave 1.16 and 2.0 on other guests. The two commits never ran side by side, and each one's runs differ by more than that, so a loss in `production` is neither shown nor excluded.

| `production` | Thousand records per server CPU-second | Thousand records/s a node | Write p99, ms | Peak RSS, MiB |
| --- | --- | --- | --- | --- |
| `ac561403` | 380†; **604**; 517 | 305; 376; 362 | 13.5†; **8.9; 9.2** | 202; 207; 208 |
| 0.3.0 | 211†; 405; 400 | 183; 298; 300 | 15.7†; 20.6; 10.8 | 219; 216; 221 |

| `night` | Thousand records per server CPU-second | By core time | Write p99, ms | Get p50, ms | µs a write | Peak RSS, MiB |
| --- | --- | --- | --- | --- | --- | --- |
| `ac561403` | 242†; **310**; 288 | 209; 276; 258 | 9.7†; 7.4; 7.6 | 1.5; 1.0; 1.1 | 432; 324; 344 | 497; 541; 523 |
| 0.3.0 | 162; 161; 190 | 148; 147; 173 | 9.9; 8.8; 7.5 | 1.1; 1.2; 1.0 | 581; 544; 545 | 215; 221; 225 |
| Valkey | 150†; 161; 148 | 127; 137; 128 | 110†; 20; 21 | 3.8; 1.7; 2.1 | 542; 556; 573 | 363; 362; 362 |

### Production

Telwick at `e60c581` alternated with Valkey 9.1.0 on a guest with 32 vCPUs. It ran on 4 nodes of 256 MiB, with `--partial-passes --duration 45s --rest-duration 0 --write-only-duration 3s`,
so the figures include the jobs' start. Valkey ran with one shard as in `test/peers/compare.sh`, with all data in memory, and with `--duration 30s --stagger 5s`.

| System | Thousand records per server CPU-second | Over Valkey | Thousand records/s a node | Worst node's write p99, ms | Peak RSS, MiB |
| --- | --- | --- | --- | --- | --- |
| Telwick, FIFO queue | 190; **500**; 499 | 1.6; **2.6**; 2.7 | 160; 325; 331 | **24.1**; 9.7; **11.1** | 207; 209; 204 |
| Telwick, `--link-queue priority`, one run | **527** | **2.8** | 400 | 8.6 | 208 |
| Valkey, FIFO queue | 116†; 189; 182 | | 90; 118; 117 | 3,146†; 235; 224 | 2,536; 2,520; 2,526 |

The first pair ran while the host was slow: a write without scans took twice the usual CPU time. Pages took 73 to 75% of a FIFO link in the others, and 91% with the priority queue.
They read 0.11 to 0.13 bytes from the disk for each delivered. `throughput --tls`, which is cached and on loopback, gave 1,391 and 1,465 thousand records per CPU-second at `64c694e`.

**Missed targets:** the lead is below 3.3, and only one FIFO run of three is within 10 ms. `throughput --tls` is below the first release's 1.7 million.
[The journal](unpaced-scans.md) has the profile.

At `57c0e3e`, with a FIFO queue and a `night` run on the same guest's other CPUs, it gave 474, 401 and 454 thousand records per CPU-second at a p99 of **11.6, 12.5 and 10.9 ms**, and read 0.14 to 0.23 bytes for each delivered.

### Night

`SCENARIOS="night night2" SYSTEMS="telwick valkey valkey-sharded" test/peers/compare.sh DIRECTORY` paces 40 jobs with the client's defaults to 73,000 records/s a node, on cached data.
These runs add `--write-only-duration 0 --settle-timeout 6s`. Valkey 9.1.0 has one shard, its better setup: one for each server gave 120,000 to 136,000 records per CPU-second.

| Nodes; host | System | Thousand records per server CPU-second | Over Valkey | Worst node's write p99, ms |
| --- | --- | --- | --- | --- |
| One core; 8 vCPUs, alternating, at `0144539` | Telwick | 253; 260; 253 | **1.29; 1.36; 1.37** | 7.5; 7.3; 7.4 |
| | Valkey | 196; 191; 184 | | 21; 25; 19 |
| One core; 32 vCPUs, side by side, at `fbeaa95` | Telwick | 175†; 222; 187† | 1.09†; **1.35**; 1.21† | 8.8†; 7.9; 8.3† |
| | Valkey | 160; 164; 155 | | 78; 40; 37 |
| Two cores; the same | Telwick | 208†; 209; 163† | 1.25†; **1.24**; 0.99† | 8.0†; 7.9; 9.9† |
| | Valkey | 166; 169; 165 | | 32; 27; 58 |

The runs with † had 2 to 8% stolen. Peak RSS was 207 to 226 MiB for Telwick, and about 335 MiB for Valkey.

**Missed target:** the lead on one-core nodes is below 1.45. On two cores the target is 1.2. [The journal](night-cost.md) has the profile and more runs.
