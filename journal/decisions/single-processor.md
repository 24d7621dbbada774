# One processor for a light load

## Problem

With the same batching, `night` still cost more on two cores than on one. The Go scheduler was 20% of the profile instead of 7%, and a node made
2,200 futex calls a second instead of 100. While a processor is idle, the runtime wakes a second thread whenever the poller returns two goroutines,
a spinning thread finds work, or a timer changes. That thread finds nothing, and sleeps again. No setting turns this off.

## Options

CPU time is relative to the unchanged node, in one run each that switched at random every 50 ms; [tuning-mechanisms.md](tuning-mechanisms.md) has the method.

| Option | CPU, % | Verdict |
| --- | --- | --- |
| The loop waits for a timer and an event descriptor, so that it sets no timer of the runtime | −2.1 | Most wakeups have other causes |
| No yields in background work | −0.6 | Raises the p99 |
| `GOMAXPROCS=1` | **−14.3** | As a fixed setting it halves the node's capacity |
| Running the loop's round on the goroutine that posts an event | | Not built. It saves the handoff, but not the wakeups in the poller |

So a node sets `GOMAXPROCS` to 1 after 2 s between 0.1 and 0.6 of a core, and back above 0.75 or below 0.1. The sync thread and the kernel still use the other cores.

- **It has no latency rule of its own.** One processor is allowed only while the sync interval is above its floor, so the rule that 1% of writes may be slow
  governs both. A target of 0, or a waiting bulk load, keeps all processors.
- **An idle node keeps them all,** so a burst does not wait. From a light load, it waits for up to 0.4 s.
- **There are two states.** A count in between might save something on a large, busy node, and was not measured.
- A yield must be exclusive on one processor, or another background worker would take it during the yield.

## Heavier loads

Three pairs of runs on two-core nodes, with the switch and with `GOMAXPROCS=2`. These loads are above the limit or have no latency to spare, so they should not change.

| Load | With the switch | Without |
| --- | --- | --- |
| `production` on cached data, side by side: thousand records per CPU-second | 298; 377; 377 | 299; 388; 387 |
| Its write p99, ms, with 7, 1.2 and 1.4% stolen | 16.3; 9.2; 11.6 | 16.3; 8.8; 10.6 |
| `night` with values of 1 MiB, side by side: write p99, ms | 13; 11; 16 | 20; 27; 18 |
| Two sequential writers, alternating: writes/s | 2,527; 2,492; 2,376 | 2,455; 2,489; 2,435 |
