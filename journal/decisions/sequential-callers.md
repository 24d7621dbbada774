# Why single calls had become slower

## Problem

`BenchmarkInterfaces` showed puts of small values 10 to 33% slower than at `195fd36` from one caller, and calls from 64 callers up to 17% slower.

## Method

Whole runs of one binary differed by more than that. So a throwaway benchmark kept one cluster of each variant running on 6 CPUs, and gave them turns of 250 to 600 ms.
A ratio below is the median over 10 to 24 turns, against `195fd36`, with values of 1 KB. Two clusters of one binary differed by up to 4%. Syncs a write showed the cause
sooner than any rate: a sequential write takes 6, and the slow cases took 4.2 to 5.5.

| Variant | Go, 1 caller | HTTP, 1 | HTTP, 4 | HTTP, 16 |
| --- | --- | --- | --- | --- |
| No switch to one processor | 0.83 | 0.76 | 0.87 | 0.94 |
| Also every write marked as sequential | 0.99 | 1.02 | 1.09 | 1.16 |
| Every write marked, and always one processor | 1.06 | 1.23 | 1.13 | 0.73 |

I had suspected the single processor and the merged waiter. With the mark, neither they nor the row encoder left a loss to explain.

## Causes

The client often took sequential callers for independent ones. At `195fd36` that cost little, because a node with an idle core held no sync.

1. **A caller behind a gateway was not recognized.** It is in a call for about half of the time. The detector expected delays to raise that share to 0.8, but the sync
   pacer holds few syncs of a single caller. So it stayed independent, and paid for the pacer's exploration: a p98 of 5 ms instead of 1.2.
2. **An idle time decided for the next 100 ms,** which is a third of a run of the benchmark, and all of a short burst.
3. **Independent callers had got 48 requests a node,** for the sake of [writes](dense-night.md). Gets of 64 callers behind a gateway then shared fewer requests, for 13% more server CPU.

## Decisions

| Option | Result |
| --- | --- |
| An idle time counts as 10 ms at most | Kept. Go, 1 caller: 0.99. A client with rare calls that take over 40 ms now counts as sequential |
| Pauses of up to 1.5 ms and a peak within 2√m of the mean m; recognized callers stay so until their peak grows | HTTP, 1 caller: 1.00. But gRPC with 64 callers stayed at 0.93, with m near 40. And one chance result could have kept independent arrivals sequential for long |
| Pauses of up to 2 ms, and a peak within 1.5√m or equal in four windows | **Kept,** in place of the rule that compared rates. A log of the windows had shown a peak of exactly 64 in each. gRPC: 1.02 with 1 caller, 0.94 with 16, 0.98 with 64 |
| Short pauses alone | Not built: independent arrivals have them from about 10,000 a second |
| Gets always have the limits of sequential callers | Kept. With 64 callers, HTTP rose from 0.91 to 0.99, and gRPC from 0.92 to 1.02. On 32 idle cores it costs HTTP a tenth; see below |

In 100 s of modelled Poisson arrivals, 0.19% of 8,000 calls/s were marked, against 0.10% before, and 3% of 20,000 calls/s with either rule.

## On 32 idle cores

`-bench 'Interfaces/1KB/(put|get=64)/(go|grpc|http)' -benchtime 500ms`, in four alternating runs. Thousand calls/s:

| | `f131ec9` | With the changes |
| --- | --- | --- |
| Put, 1 caller: Go | 1.75; 1.63; 1.70; 1.63 | 1.68; 1.59; 1.61; 1.74 |
| gRPC | 0.66; 0.79; 1.09; 0.90 | 1.01; 0.97; 0.95; 0.97 |
| HTTP | 1.06; 1.01; 1.21; 1.01 | 1.11; 1.24; 1.12; 1.11 |
| Put, 64 callers: Go | 28.1; 28.9; 29.3; 30.2 | 28.0; 27.0; 28.8; 28.9 |
| gRPC | 16.1; 17.3; 17.8; 17.1 | 18.6; 18.0; 19.2; 19.4 |
| HTTP | 18.0; 19.1; 19.5; 18.3 | 19.8; 18.3; 19.3; 20.5 |
| Get, 64 callers: Go | 43.8; 44.5; 41.7; 41.3 | 43.4; 42.2; 41.8; 43.5 |
| gRPC | 23.5; 24.0; 23.4; 23.8 | 25.7; 24.3; 25.0; 25.4 |
| HTTP | 30.4; 29.5; 29.4; 29.3 | **27.2; 25.0; 26.0; 27.3** |

Only for gRPC with 64 callers is every run faster than every earlier one. The limit of gets is a trade-off: sharing requests costs HTTP latency where cores are idle. It stays, because it gains in the three
other cases, and saves CPU where that is scarce.

Gets of the Go client remain 6% [slower than at `195fd36`](interfaces.md#measurements-interfaces) on that machine, and not on 6 CPUs. A build without the standby follower gave 45.5, 43.4, 45.4 and 44.3, so
about 4% are probably a barrier's wait for one follower instead of the faster of two. The standby [saves 6% of a night's CPU](tuning-mechanisms.md). Exempting only the barriers of sequential callers was not tried.

A `night` of 18 s on the busy machine gave 223, 214 and 203 thousand records per CPU-second before, and 196, 229 and 196 after, which does not resolve a change. Its write p50 stayed at 3.0 to 3.6 ms,
so its writes are still batched. The worst node's p99 was 13.0, 7.3 and 17.5 ms before, and 29.2, 7.7 and 17.0 after.
