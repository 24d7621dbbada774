# Which tuning mechanisms pay

## Problem

A review listed mechanisms whose only evidence was one run within the noise. Each was to be deleted unless three alternating runs showed its gain in the scenario that it exists for.

## Method

Alternating whole runs failed. On an 8-vCPU guest with no stolen time, the same binary gave 83, 141 and 94 thousand records per CPU-second in `night` on two cores.
That would have deleted everything. So a throwaway patch alternated **within** each run: all servers turned each mechanism on or off at random, at the same moments,
every 50 ms to 1 s. A regression over the periods, less a moving mean, gives each mechanism's effect. A switch that did nothing checked the standard error,
which is about 1% of CPU time in paced runs and 3 to 5% in unpaced ones.

Runs had three one-core nodes and lasted 25 to 75 s. A p99 is that on the leaders, over all periods with the same setting. Other switches varied at the same
time, so it can be higher than the product's. Semicolons separate runs.

## Results

| Mechanism | Scenario | Without it | Verdict |
| --- | --- | --- | --- |
| Holding sequential writes' syncs from 16 in progress | 256 closed-loop writers | Rate 0; −1.7; −0.5% | **Deleted** |
| | 64, half conditional | Rate +0.6; +6.5; −1.1% | |
| A waiter on an event descriptor, for several processors | 12,000 writes/s on two cores | CPU +5.6; +2.5; +4.2% with the other waiter; −2.9; −2.9; −1.7% with a timer descriptor added | **Merged** into the next |
| A waiter on a timer descriptor | `night` | CPU +2.7; +2.9; +1.6% | Kept |
| The standby follower and its hedge | `night` | CPU +5.9; +5.8; +5.3% | Kept |
| One write for a round's replies | 12,000 writes/s on two cores | CPU +1.5; +0.9; +2.4%. Nothing in `night` or at the peak | Kept |
| Raw socket calls | `production`, cached | CPU +5.6; +9.8; +5.1%. In `night`, +16% (one run) | Kept |
| The sync thread | The same | p99 7.2 → 14.6; 6.1 → 10.5; 7.8 → 13.6 ms | Kept |
| `yieldCore` | The same | p99 6.8 → 14.9; 6.1 → 10.3; 7.1 → 13.2 ms | Kept |
| The sync thread's short time slice | `throughput`, on a full core | p99 7.4 → 8.6; 7.0 → 8.2; 7.2 → 8.1 ms. Nothing in `production` | Kept |
| Paced reads of snapshots | Repeated repairs beside scans | p99 8.6 → 10.8; 9.5 → 12.2; 9.6 → 14.4 ms | Kept |
| The disk's token bucket | Repeated repairs on a disk limited to 125 MiB/s, with no link limit | p99 44 → 73; 43 → 74; 40 → 67 ms | Kept |
| Freeing a file in steps | A loop of syncs beside the removal of 64 MiB, without the store | Longest sync 1.3 → 12.8; 2.2 → 9.0; 1.0 → 10.2 ms | Kept |
| `appendProtoRecord` | gRPC scans | CPU a record +6.4; +9.8; +6.1% | Kept |
| The collector's headroom | 256 closed-loop writers; whole runs | Collection in the profile 3.2 → 5.4; 3.2 → 5.4; 3.1 → 4.1% | Kept |
| The pacer's exploration | A sequential HTTP caller beside 20 other puts/s; whole runs | Its puts/s 353 → 269; 438 → 264; 340 → 284 | Kept |

I expected to delete half of these. The weakest that stay:

- **The disk's bucket and the removal in steps** changed no p99 on the unlimited disk, under repairs, 1 MiB values or 12,000 writes/s. Nor did they at 150 MiB/s, where the link
  limited a repair first. They matter only if background work can fill the disk, or frees large files on one that discards.
- **The collector's headroom** saves about 2% of the CPU. The peak rate does not resolve that: +2.1, +5.7 and −6.4% without it.
- **The exploration** does little from 200 other puts/s on, where a sequential caller behind a shared gateway gets about 200 puts/s either way.

The reader controller was fixed instead; see [write-policy.md](write-policy.md#paced-pages). Mechanisms that bound memory, a backlog or a timeout were not part of this test.
