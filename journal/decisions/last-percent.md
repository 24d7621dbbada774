# The search for the last percent

## Problem

`night` was 2.0 times Valkey only at the median. `production` had fallen from 1.29 to 1.16 times release 0.3.0, and `dense` had a write p99 of 10 to 15 ms.
One change was kept, for about 3% in `production`. The [profile](where-the-write-time-goes.md#what-remains) is still flat.

"Quiet" is an idle 32-vCPU EPYC guest, where the two versions of a pair ran at the same time unless stated. "Shared" is `perf record -e cpu-clock -g` on 4 CPUs of a busy one,
with three one-core nodes. Its percentages are shares of the servers' samples, in one run each.

## No feature explains the fall in `production`

Conditions, holds, key filters and the checksums of appends together took under 0.6% of two shared profiles.

The manual's command waited only 10 s after the load. The servers convert the loaded files for longer, so a varying part of that fell into the measured phase.
With `--settle-timeout 45s`, of which they needed 18, one quiet run each gave 544 thousand records per CPU-second against 411 for 0.3.0, or 1.32 times. With 10 s, on the same day, they gave 459 and 363.

The same holds for `dense` with 20 million keys: 61 thousand at a p99 of 14.7 ms after 30 s, and 122 thousand at 9.3 ms after 200 s. Conversion takes about 8 µs for each record on a node, and uses one core of two.

## Kept: a follower's read ends with its answer

The profile of allocations showed about 2,900 received Raft messages a second, where I expected 1,500. So I counted them by type, on the quiet guest.

| `production`, two nodes over 10 s | |
| --- | --- |
| Period of the cycle | Always the shortest, 2.46 ms |
| Syncs a second | 559; 528 |
| Proposals and barriers for which the standby was suspended | 15; 30% |
| Those with a standby, but a demoted node | 19; 14% |

Jobs read some pages from followers: 17 barriers a second on one of those nodes. No hedge covers such a barrier, so each made all followers of its partition [active](active-follower.md) for up to two ticks.
That now ends with the leader's answer. If the leader has not synced the entry in that answer, the follower depends on later appends for its commit index, and the two ticks remain.

| Quiet, three pairs | Before | After |
| --- | --- | --- |
| Thousand records per server CPU-second | 494; 484; 472 | 485; **509; 497** |
| Worst node's write p99, ms | 11.3; 9.7; 10.2 | 11.6; 9.9; 9.8 |
| Acknowledgements of appends a second, mean of two nodes | 758; 827; 876 | 731; 672; 704 |
| Syncs a second, likewise | 480; 525; 548 | 504; 501; 495 |

The acknowledgements fell by 14%. The CPU figure, at −2, +5 and +5%, is within the spread of runs. Both builds counted their messages, and the measured one had an earlier form of the rule for an unsynced entry.
I had expected a fifth fewer syncs, and got 3%.

## Dropped

| Change | Shared | Quiet | Why not |
| --- | --- | --- | --- |
| Collect after 10 s if a past load's headroom would grow the heap (`65171dd1`) | Faults of huge pages: 4.7; 3.5; 0.0; 0.3% before, and 0 in two runs after | `night`, with the next row: 290; 301; 318; 328 → 298; 293; 312; 339 thousand, at equal p99s. Writes right after a load: 338; 347; 337 → 335; 342; 348 µs | No gain there; see below |
| Grow a handler's stack at its start (`68e1cf48`) | Copying stacks: 0.9 → 0.3%, and handlers took 0.1 to 0.3 more | Only with the row above | Too small to show |
| Load a value's symbols before decoding it, so that the cache misses overlap | Verifying values: 2.8 → 2.2%, without scans | Not run | Too small for a second pass |
| [One processor](single-processor.md) up to 0.85 of a core, instead of 0.6 | | `dense` with 2 million keys: 129; 139; 149 → 132; 144; 159 thousand. Write p99 9.6; 7.9; 8.6 → 9.7; 8.3; 8.4 ms | 2 to 7%, but a burst waits longer for the second core, and the full profile has only 0.7 ms to spare |

A profile-guided build was not repeated: it gained nothing in [two](night-cost.md) [trials](huge-pages.md).

## Two causes of slow writes that remain

**A new huge page can take 4 ms.** The shared guest has a balloon with free page reporting. In a C program, the median fault of 2 MiB took 0.09 ms right after that memory was freed, and 3.4 to 4.5 ms otherwise.
So while the heap grows, the loop stops for that long at every 2 MiB. That fits the [slow first runs](huge-pages.md#a-new-guest), but the quiet guest had none that day, with or without the first dropped change.
That change would also not help a rising load. Populating the heap ahead of its use, on another thread, was not built.

**The runtime's sweeper delays the poller.** It yields into the global queue, which the scheduler takes before it polls the network. On one processor, sweeps took 0.1 to 0.2% of the time in stretches of 2 to 10 ms, at whose end the monitor thread polls.
Marking took 0.2 to 0.4% in such stretches. I found no setting for either, and did not match these stretches with slow writes.
