# Huge pages for the heap

## Problem

The [profile of a write](where-the-write-time-goes.md) is flat: no function of ours takes 2%. A node at a night's rate runs for about 130 µs at a time, and finds its caches and address translations cold each time.
So only a change that makes every miss cheaper can gain much. Besides, the kernel frees a killed node's heap [before it closes its sockets](returning-node-latency.md#the-kernel-hides-the-crash).

[An earlier trial](night-cost.md) had set huge pages to `always` for the whole machine, and had found 2% and a higher p99. User code was then 45% of the time, and is now 72%.

## Method

A shared machine's speed varied by 50% between runs. So the three nodes of one `night` cluster ran different builds at the same time, without splits, and then changed positions.
Cells are a node's CPU time in ms a second. Equal builds differed by up to 5%.

| Prototype | Unchanged | Changed |
| --- | --- | --- |
| The heap is collapsed into huge pages every second | 228; 210 | 217; 204 |
| The executable too, most of which the kernel had already mapped so | 228; 210 | 221; 194 |
| A profile-guided build, which takes 106 s on 4 CPUs | 195; 265 | 190; 273 |
| That, with the collapsed heap | 195; 265 | 180; 250 |

## Decision

The runtime maps its heap in steps, and each new mapping drops any advice for those addresses. Three ways around that:

| Option | Verdict |
| --- | --- |
| Advise the heap after each collection | The kernel then converts 16 MiB every 10 s |
| Collapse it after each collection | Each step copies 2 MiB while it blocks that range |
| **Grow the heap once at the start, untouched, advise it and free it** | Chosen. The advice outlasts the runtime's release of the pages. The range is half of the runtime's limit, which bounds what partly used huge pages waste |

Alternately on an idle 32-vCPU EPYC guest, `night` for 14 s:

| | Small pages | Huge pages | Huge pages, and a period of 6.6 ms instead of 4.9 |
| --- | --- | --- | --- |
| Thousand records per server CPU-second | 256; 349 | **273; 375** | 279; 369 |
| Worst node's write p99, ms | 7.7; 7.1 | 7.8; 7.2 | 9.5; 8.8 |

I had calculated 7% for the longer period, and it gained nothing.

A fault now clears 2 MiB at once. In one of two quiet runs of `dense`, rounds with a page fault took 6 ms a second instead of 1, on a fresh guest whose host had yet to back that memory.
A machine with fragmented memory, where a fault can wait for compaction, was not measured.

## Memory and failover

`BenchmarkMemoryUnderOverload`, with the release build in cgroups of 256 MiB, peaked at 183 to 240 MiB over its 21 loads, and no node was killed. With small pages, 19 of those loads peaked at 175 to 236.

One of three nodes was killed beside 2,000 writes/s a node and unpaced jobs, with `--memory 1GiB`. In one run each on 4 shared CPUs, the worst node's p99 went from 25.5 to 10.3 ms, and its p99.9 from 85 to 30.

The first version derived a negative size from an invalid `--memory`, and panicked before the flag was refused.

## A new guest

**Open.** On three fresh guests, the first run of a scenario with huge pages had the most writes that were slow in the loop: a p99 of 12.9 against 11.5 ms in `dense`, 18.9 against 11.8 with its variants, and 15.4 against 9.7.
The first `night` of the last guest had 10.4 against 7.3 and 7.5. Its nodes shortened their period, and gave 252 thousand records per CPU-second against 348 and 323.

I suspect that the host backs such a guest's memory at its first use, so that one fault of 2 MiB takes milliseconds. Only the first of those runs timed the faults, and no first run with small pages had a quiet host.
The headroom is recomputed only at a collection, so after a bulk load a night's heap grows into unused memory for up to two minutes. [Lowering it sooner](last-percent.md#dropped) showed no gain on a quiet guest, although such a fault did take 4 ms on another. Touching the heap ahead of its use outside the loop was not tried.
