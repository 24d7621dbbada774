# One policy for write latency

> **Partly superseded** by [write-cycle](write-cycle.md) and [sequential-callers](sequential-callers.md). The sync pacer and the rule for sequential callers are replaced. The latency target and the admission of bulk writes remain.

## Problem

Six rules decided when a sync started, and two controllers read the same latency with different limits: batching let 1% of writes exceed
7 ms, and bulk loads 1.25% exceed 5 ms. The first therefore pushed the second to its floor. A node with an idle core did not batch at all, so a
write cost twice the CPU on two cores, where Telwick lost to Valkey.

## Decisions

`writepolicy.Controller` is pure, and its tests run it against a queue model.

| Question | Chosen | Not chosen |
| --- | --- | --- |
| What is a slow write? | One above 70% of `write-latency-target`, and above twice the least recent latency. Batching and bulk writes share the rule | A fixed 7 ms for batching: between distant zones every write was slow, and the interval fell to its floor for no gain |
| Idle cores | Ignored. An operator who wants the least latency sets the target to 0 | Sampling the process's CPU time, which was a mode that the simulation had to imitate |
| The window of bulk writes | The rate times the least latency plus 4 ms | 4 ms alone, which left a load 5% of its rate over an 80 ms round trip |
| The pacer's exploration | Kept. It is the only rule that spares a sequential caller who shares a gateway with independent ones | Deleting it, as the review proposed |
| Callers that pause between calls, as all behind a gateway do | They stay sequential while that has raised their rate 1.5 times and not their number | The ratio of mean to peak concurrency alone. It holds while calls are delayed and fails once they are not, so the mark oscillated; the idle-core mode had hidden that. "A peak of 1 is sequential": 600 slow, independent clients would each qualify. [Another rule](sequential-callers.md) later replaced the chosen one |

The interval still falls to its floor on a disk whose tail, but not whose least latency, misses the target. Counting only the writes that a shorter interval could
have saved would fix that, but lets the p99 exceed a target that it could meet.

## The effect on `night`

A shortened `night`, in three runs each. The commits also differ by the paced pages below and by [cheaper messages](message-path.md).

| Thousand records per server CPU-second | `f704ed6` | `75769d8` | Write p99 at `75769d8`, ms |
| --- | --- | --- | --- |
| One core | 166; 194; 186 | 216; 203; 213 | 6.9 to 7.2 |
| Two cores | 106; 115; 100 | 184; 185; 173 | 7.2 to 7.3 |

[night-cost.md](night-cost.md) has the later work, and the comparison with Valkey.

## Paced pages

A rate-limited job divided a second of its rate among its 8 handlers, so each page held an eighth of a second. A page has a fixed cost: a request, a read barrier,
and iterators over the deltas. Now two readers take half a second each, and more join only for small pages or slow handlers.

`--workers-per-job 8` still gives the old pages. In three alternating runs of `night` on a busy machine, after the cache of spliced blocks, the page server's share
of the profile fell from 23.0, 23.2 and 24.1% to 17.8, 16.9 and 16.0%. Thousands of records per CPU-second rose from 159, 174 and 182 to 217, 189 and 185.

## No gzip on loopback

Go's HTTP client asks for gzip by default, and a local scan gains nothing from it. On loopback, gzip must now outrank `identity`. In three alternating runs
of unpaced HTTP jobs on one-core nodes, a server CPU-second gave 141, 136 and 135 thousand records with gzip, and 241, 233 and 254 without. The write p99
was 8.1, 8.1 and 8.0 ms with it, and 11.6, 9.9 and 11.3 without; I did not find out why.

## One client starved the others

With 300 puts of 1 MiB in flight, a node's write memory was always full, so another client's small writes were refused and backed off. Each
refused large put was also sent again whole.

- A client, and all large writes together, now leave a quarter of what the others leave. A single bulk load keeps the share that it had.
- The Go client has at most 4 MiB of large puts in flight to a node, which fits the smallest one.

Passing large puts through the bulk queue was rejected without a run: its floor of 2 MiB/s is below the rate of the benchmark's ordinary large values.

`BenchmarkSmallWritesBesideLargePuts` on tmpfs, one run each, on 32 cores at a load average of 65 to 78:

| `--memory` | Small writes' p50; p99 before, ms | After | Large puts before, MiB/s | After |
| --- | --- | --- | --- | --- |
| 256 MiB | 410; 1,409 | 91; 451 | 37 | 63 |
| 2 GiB | 856; 2,605 | 28; 98 | 85 | 104 |
