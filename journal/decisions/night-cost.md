# What is left of a night's CPU time

## Problem

`night` was to give 1.45 times the records per CPU-second of the best Valkey setup on one-core nodes, and 1.2 times on two-core nodes.
[One processor for a light load](single-processor.md) met the second. **The first is missed:** quiet runs give 1.29 to 1.37.

## Profile

All samples of three one-core servers' CPUs that were not idle, in one quiet run of 34 s, before the cache of spliced blocks. Sampling by process instead
adds the profiler's own timer to each context switch, and had shown 14% there.

| Part | % |
| --- | --- |
| The loop: Raft, the log's buffer, apply and commits | 21 |
| Sending its messages and replies | 9 |
| Receiving and decoding, of which TCP's acknowledgements are 3 | 9 |
| Interrupts, mostly for arriving packets | 11 |
| Syncs, with their handoff and the kernel's threads | 15 |
| Building pages, which that cache later took to 7; encrypting and sending them | 11; 8 |
| Encoding rows; rewrites; gets | 3; 3; 2 |
| The scheduler, the poller, collection and the rest | 8 |

## Tried

CPU time is relative to the unchanged node, switched at random within each run as in [tuning-mechanisms.md](tuning-mechanisms.md). The standard error is about 1%.

| Change | CPU, % | Why not |
| --- | --- | --- |
| A sync interval of 6.5 ms instead of 5 | −1.0; −1.9; −1.4 | 15% fewer syncs, for 0.9 to 1.4 ms of p99. I had expected 5% |
| The interval starts with the first unsynced entry | −0.9 | 10% fewer syncs, and a longer tail, which the policy would take back |
| The log uses `O_DIRECT` | −1.8; +0.7; −2.2; −1.3 | Too little for a second way to write the log |
| Link steps of 128 KiB; no pings | +0.5; −0.2 | |
| No yield at the start of a page; no `Gosched` in a yield; no yields at all | 0.0; +0.6; +1.1 | The last raises the p99 from 10 to 17 ms |

These could not be switched within a run. User time over kernel time does not drift with the host, so it stands for them, in three alternating runs.

| Change | User over kernel time | Why not |
| --- | --- | --- |
| None | 0.82; 0.80; 0.84 | |
| A profile-guided build | 0.83; 0.86; 0.83 | No gain |
| Transparent huge pages, set to `always` | 0.77; 0.79; 0.80 | About 2% of the total, and the p99 rose from 9 or 10 ms to 14 to 17 |

Committing applied rows every fifth tick took encoding and commits from 6.1 and 6.2% of the profile to 5.7 and 5.7%, and pages took more.

Not built: holding a leader's appends until its follower's next sync. By calculation it merges a fifth of them, and a whole second stream of appends, as without
the standby, costs only 6%. Read barriers of pages that share an append's packet would save about 1%.

## Results

Thousand records per server CPU-second. Valkey 9.1.0 with one shard was always the better setup. † marks a Telwick run whose host was not quiet.

| Commit; host | Cores | Telwick | Valkey | Valkey, sharded | Ratio |
| --- | --- | --- | --- | --- | --- |
| Before that cache; 32 vCPUs, side by side, 18 s | 1 | 178; 202; 199 | 148; 155; 151 | 124; 125; 121 | 1.20; 1.30; 1.32 |
| | 2 | 214; 181; 191 | 162; 149; 156 | 136; 123; 124 | 1.33; 1.21; 1.23 |
| `fbeaa95`; the same, whole runs | 1 | 175†; 222; 187† | 160; 164; 155 | 122; 134; 123 | 1.09†; 1.35; 1.21† |
| | 2 | 208†; 209; 163† | 166; 169; 165 | 129; 136; 120 | 1.25†; 1.24; 0.99† |
| `0144539`; 8 vCPUs, alternating | 1 | 253; 260; 253 | 196; 191; 184 | | 1.29; 1.36; 1.37 |
| The same on a second guest | 1 | 203†; 231; 234 | 184; 176; 180 | | 1.10†; 1.31; 1.30 |

Stolen time costs Telwick more than Valkey: the ratio was 1.09 at 4%, and 0.99 at 8%. Two-core nodes on those small guests gave 0.95† and 1.20 to 1.43, which does
not count, because Valkey's jobs lacked CPU and reached only 85 to 89% of their rate.

The gap to 1.45 is about 8% of the CPU time, and no single change that I found gives more than 2%. The Raft library's work for each message, a few percent, is the largest
part that is not the kernel's; see [message-path.md](message-path.md).

## Measurements: night

[Measured commits](benchmark.md#measured-commits) gives the notation, and the default commit and hardware.

`telwick bench nightly --profile night` paces 40 jobs to 72,000 records/s a node, on cached data and one-core nodes. These runs alternated on an AMD EPYC guest with 32 vCPUs, and add
`--duration 20s --partial-passes --write-only-duration 4s --warm-up-duration 4s --settle-timeout 6s`. Valkey 9.1.0 ran as in `test/peers/compare.sh`, with one shard, which is its better setup.

| Servers | Thousand records per server CPU-second | By core time | Worst node's write p99, ms | Get p50, ms | µs a write | Peak RSS, MiB |
| --- | --- | --- | --- | --- | --- | --- |
| `cdcb6e27` | 252; 348; **323** | 227; 306; 285 | **10.4**; 7.3; 7.5 | 1.0; 0.9; 0.9 | 401; 305; 307 | 655; 517; 644 |
| 0.3.0 | 192; 186; 196 | 175; 170; 179 | 7.3; 7.4; 7.3 | 1.0; 1.0; 0.9 | 551; 499; 476 | 212; 218; 214 |
| Valkey | 164; 161; 159 | 139; 136; 135 | 19; 19; 26 | 1.6; 1.8; 1.8 | 501; 552; 524 | 358; 369; 361 |

The median is 2.0 times Valkey's, which is the target, and 1.68 times that of 0.3.0. **Missed target:** the first run, on a guest that had just started, exceeds 10 ms and gives 1.54 times Valkey's. [Huge pages](huge-pages.md#a-new-guest) are the suspected cause.
Neither CPU figure counts the kernel thread that [finishes the log's writes](direct-log.md), about 8 µs a write. The default `--memory` of this guest allows more garbage than a small node's would.
On two-core nodes, `ac561403` gave 311; 278; 255 thousand against 0.3.0's 155; 153; 159, at a p99 of 7.6; 8.3; **12.4** ms.
