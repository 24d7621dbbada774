# Baseline

The tag `baseline` is commit `9b73fde3fa3c483aedf09bb14f6243e0868acddf`, the first on which `telwick bench nightly` ran from start to finish. It stores plain rows in Pebble. It already has the shared Raft log, the framed protocol and a first background scheduler, so a ratio to it understates what those gain.

Each column is one run on a 32-vCPU AMD EPYC guest. Both were exact, and both failed the latency gate.

| | `throughput`, on an otherwise idle machine | `paced`, on 16 CPUs of a busy machine |
| --- | --- | --- |
| **Records per server CPU-second** | **501,000** | 18,400 |
| The same with client CPU | 303,000 | 14,800 |
| Records/s | 1,121,000 | 157,000 |
| Last job | 46.8 s | 71.5 s |
| Write p50, p99, maximum | 2.1, 59.9, 496 ms | 5.5, 29.1, 1,499 ms |
| Worst node's write p99 | 81.4 ms | 38.1 ms |
| Without scans: write p99; cores a node | 2.2 ms; 0.41 | 17.2 ms; 0.84 |
| Point-read p99 | 56.8 ms | 9.3 ms |
| Probe p99 | 0.8 ms | 4.2 ms |
| Per record: client CPU; wire; disk writes | 0.98 µs; 984 B; 679 B | 3.0 µs; 989 B; 7,899 B |
| Peak RSS | 1,480 MiB | 386 MiB |
| Moves; splits | 0; 11 | 47; 47 |
| In each scan: writes a key; moves and splits | 0.06; 7.5 | 1.11; 80.6 |
| Requests a page | 1.006 | 1.035 |

## Runs that do not count

The same `throughput` command delivered only 220,000 records/s while builds and tests shared the machine, and was stopped unfinished. Compare versions only side by side on an idle machine.

With its three cores contended as well, every job stopped after 2.6 million records and the run failed: the client abandoned page requests that were only queued, and sent them again. Commit `5ef0b5d` fixed that.
