# What the correctness fixes cost in speed

Each pair of commits ran alternately on an otherwise idle AMD EPYC guest with 32 vCPUs, each commit with its own `telwick bench nightly`.
Writes are `--profile writes --closed-loop-writers 256 --keys 200000 --duration 15s`, and scans are `--profile throughput --duration 15s`.
Figures are medians, with the range in parentheses.

| Change | Figure | Runs of each | Before | After |
| --- | --- | --- | --- | --- |
| From `195fd36` to `d1a686d` | Writes/s | 3 | 61,000 (53,500 to 63,100) | 61,600 (56,800 to 62,500) |
| The same | Million records per server CPU-second | 3 | 2.20 (2.03 to 2.42) | 2.28 (2.26 to 2.53) |
| The [import fence](../bugs/replaced-import-overwrites-new-writes.md), `d0a2767` against its parent | Writes/s | 4 | 58,600 (55,700 to 65,400) | 55,600 (53,400 to 61,900) |

The whole range shows no cost beyond the variation between runs. The fence was 3 to 7% slower in each of its four pairs, although the ranges overlap, and 16% faster in the warm-up pair.
