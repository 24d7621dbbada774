# The production benchmark

The earlier profiles ran on loopback, with fresh and mostly cached data. They showed neither the queue of a link nor the cost of an aged store.
All figures here come from single runs on an overloaded 32-vCPU guest. They guided the design, and are not results.

## Links

| Option | Outcome |
| --- | --- |
| Named namespaces | Not built: they outlive a killed run, and need unique names |
| **The coordinator executes itself in an unnamed namespace, and a child process holds each server's** | The kernel removes them however the run ends, and every run can use the same addresses |

A veth pair runs the receiver's TCP on the sender's CPU. Unsteered, a server would pay for its clients' receive path, and they for its acknowledgements. Receive packet steering
on both ends corrects that, at the price of an inter-processor interrupt, which stands in for a network card's. Core time is wall time less idle time, because a tickless kernel only samples the busy states.

## Sizes

| Keys; memory limit | Stored a node | Page cache during scans |
| --- | --- | --- |
| 2,400,000; 288 MiB | about 970 MiB | 125 MiB in one sample |
| **2,000,000; 256 MiB**, a server's least | 777 MiB aged, about 480 fresh | 126 MiB |

So the ratio of 4 holds only while the aged store is above about 1.05 times its fresh size, and a gate fails the run otherwise.

**A wrong guess:** that the store has its fresh size once its CPU is idle. Replaced block files stay for up to 30 s: 230 MiB instead of 132 with 400,000 keys, and 594 instead of 495 with 2,000,000.
An aged store then appeared to take 0.96 times the fresh space. Hence `--rest-duration`.

## Ageing

One rewrite cycle at the profile's own write rate takes 5 minutes, and leaves all segments in step. A fast uniform burst raises the rewrite threshold, so that afterwards either no segment is
due or all are, and the store is fresh again. Overwriting with a probability that rises along the order spreads the segments over the cycle, and takes 6 s. It was not compared with a store aged for hours.
Nothing may idle between the ageing and the scans, so the probe runs before it and after them.

The aged store mattered at once. Pages that held only live values, uncompressed, took 921 B a record, against 470 for stored blocks with deltas and 391 without ageing.

## Peers

MongoDB with 60,000 cached records, for 8 s:

| Wire compression | Records/s a node | Per server CPU-second | Share of the link |
| --- | --- | --- | --- |
| None | 94,000 | 163,000 | 76% |
| snappy | 189,000 | 208,000 | 72% |
| zstd | 101,000 | 109,000 | 24% |

The comparison runs all three and takes the best for each column. Unpaced scans starve the writes of MongoDB and PostgreSQL, which flatters their CPU figures, so the summary shows writes/s too.
A PostgreSQL standby cancelled a page after lagging for 30 s, so its delay is now unlimited. Valkey loaded about 6,500 records/s from pipelined `SET` commands, and now gets `MSET`.

## Many machines

A writer used to load and finally read its own shard, so the slowest machine set the pace. Loaded values need no history, and a final read needs it only for the check. Any worker now takes
the next 4,096 keys, and the owner checks the replies. With 12 nodes and 100 worker processes on one machine, a paced and an unpaced run were exact.

## Measurements: production

[Measured commits](benchmark.md#measured-commits) gives the notation, and the default commit and hardware.

`telwick bench nightly --profile production` runs 40 jobs on one-core nodes with TLS, 1 Gbit/s links, aged data larger than memory, moves, and 500 writes/s a node.

`cdcb6e27` alternated with release 0.3.0 on an AMD EPYC guest with 32 vCPUs, with 128 writing clients and `--partial-passes --duration 25s --stagger 10s --rest-duration 0 --write-only-duration 0 --settle-timeout 10s`.
The figures include the jobs' start. Both versions had the same clients.

| Servers | Thousand records per server CPU-second | Thousand records/s a node | Worst node's write p99, ms | Peak RSS, MiB |
| --- | --- | --- | --- | --- |
| `cdcb6e27` | 485; 463; 547 | 362; 348; 370 | **10.4**; 9.6; 8.6 | 215; 212; 217 |
| 0.3.0 | 417; 435; 342 | 310; 291; 273 | 22.1; 11.1; 14.2 | 218; 213; 212 |

**Missed targets:** the ratio of the medians is 1.16, not 1.4. Two runs exceed 9 ms, and one exceeds 10. Valkey was not run beside these; [earlier](where-the-write-time-goes.md#earlier-figures) it gave 182 and 189 thousand.
