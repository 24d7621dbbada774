# Writes beside a load through `Batch`

## Problem

An unpaced load took all the CPU as foreground work. Flushes fell behind, and the store's rate limit then delayed batches and point writes alike, for over a second.

## Options

`--profile production --nodes 3 --keys 400000 --memory-limit 0 --jobs 0 --age-share 0 --bulk-load-duration 20s`: one core a node, TLS, 1 Gbit/s, 1,500 point writes/s. One run each, on an
8-core virtual machine.

| Admission of batches at each leader | Keys/s | Worst node's write p99, ms |
| --- | --- | --- |
| None (`21e10e6`) | 48,800 | 1,581 |
| Requests of 48 KiB, an adaptive window, and none from a backlog of 0.75 | 47,300 | 19.8 |
| The same with a lower target, near one request in flight | 44,600 | 18.7 |
| A fixed rate of 5 MiB/s | 13,300 | 6.3 |
| A rate at which 2% of writes exceed 6 ms | 17,800 | 9.7 |
| A rate at which 1.5% exceed 5 ms; with three times the step | 15,300; 16,000 | 7.4; 7.6 |

A window cannot keep the limit: one request in flight at each leader already fills the cores. The adaptive rate is kept, at 1.25% and 5 ms. **It costs two thirds of the load's rate** on one core while other
writes arrive, and nothing otherwise.

The client marks its batches, because a server cannot tell one from point writes that a busy client has combined. Clients of the first release therefore load as before.
