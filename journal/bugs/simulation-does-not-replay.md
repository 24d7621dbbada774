# Seeds that did not replay

**Problem.** `-check-replay` failed in CI for one seed of eight, and a rerun of that seed passed four times. With the state of the random stream logged at each switch of goroutines, 13 of 48 seeds differed between two runs.
Logging the callers of each draw then showed where.

| Cause | Fix | Seeds that differed |
| --- | --- | --- |
| The lineage manager selects on two tickers. A select adds its timers to the heap in the order of their addresses, and each drew its rank for ties there | A channel's timer draws its rank when it is created | 13, then 4 of 48 |
| A copy's job ID derives from the path of its checkpoint, which was a random temporary directory. The destination's files then differed by a few bytes | The path is `/proc/self/cwd` in every replay | The three seeds with a copy now replay |
| By reading: the heap's layout decides whether a stopped timer has left it, and so whether a reset draws again | Every timer draws once | The fourth seed differed in 1 of 12 runs, too seldom to confirm this cause |

The first guess was the new uptime, which reads the machine's monotonic clock. The simulation does not reach that code.
The ID of a copy also includes the host name, so a seed with a copy replays only on a host of the same name.
