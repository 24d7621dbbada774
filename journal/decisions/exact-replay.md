# Exact replay of the simulation

## Problem

About 1 in 700 fresh seeds failed at `195fd36`, and none of the 57 in `simulation.md` was fixed. A seed fixed the
configuration only, so a rerun passed, no print statement could be added, and a cause was a guess from one trace.

## Options

| Option | Outcome |
| --- | --- |
| Rerun a configuration until it fails again | Another failure, and often another cause |
| One goroutine that delivers every event | Pebble, the client and the control plane would have to be rewritten |
| A deterministic fork of Go, or a translator of the source | A second toolchain, with its own network and disks. Not tried |
| **`go test -overlay` with edited copies of the installed runtime** | Chosen. No change to production code, and no more CPU time |

One goroutine of the bubble runs at a time. When it blocks, yields or exits, the seed picks the next. A preemption, a system call
or the garbage collector only interrupts it, so collections, cgo and the watchdog stay on.

| Source of divergence | Edit |
| --- | --- |
| The run queue | The seeded choice. Half of the seeds also yield at 1 in 10 or 1 in 100 locks and sends, in place of a second thread |
| `select`, equal timers, `math/rand/v2` | One seeded stream |
| The order of maps, also with pointer keys | Fixed hash keys, and one hash for all keys that hold an address. Such a map has linear lookups, and holds at most 7,168 entries |
| Two `select` cases on one channel are ordered by other channels' addresses | A stable sort |
| A mutex measures starvation | Virtual time |
| `sync.Pool` and weak pointers reveal collections | Neither is cleared |
| A temporary directory's name collides with that of another run of the seed, and is drawn again | It is created outside the bubble |
| `%+v` prints addresses | The test logs JSON |

To find a new source, run `-check-replay` and read the first line in which the two traces differ. The second run has another `GOGC`.
Each edit must match an expected number of times, so a new Go release stops the script and leaves plain `go test` alone.

## Modes

A simulated node never had an idle core, had one background worker and the least memory. So the unbatched write path, and every
switch between the two, had never run under faults. A seed then drew all three. The idle core has since given way to the setting
`write-latency-target`, which a seed draws and changes.

## Cost

A seed takes 3.1 to 3.9 CPU-seconds on an AMD EPYC, so 20,000 take about 21 core-hours. The profile of 8 seeds is flat:

| Part | Share |
| --- | --- |
| Event loops | 16% |
| Allocation | 15% |
| File rewrites, of which training symbol tables | 11%, 6.5% |
| Pebble's flushes and compactions | 10% |
| Garbage collection; growing stacks | 6%; 4% |
| Formatting the trace | 3% |

Three seeds took 11.2, 10.2 and 8.6 CPU-seconds with `GOGC` 100, 300 and 800, on a loaded machine; it is now 600. Turning off the shrinking of stacks
gained nothing. The rest is the code under test, and a run without a trace would save 3% and take other locks. Both were left alone.
