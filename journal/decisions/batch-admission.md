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

Three alternating runs on a contended host gave 963, 1,679 and 1,999 ms at 47,000 to 53,000 keys/s before (`e9110ff`), and 9.8, 8.9 and 8.6 ms at 7,800 to 9,000 keys/s after (`baa6d7e`).
Beside 40 jobs, one run had 11.3 ms with the load near its least rate.

## A stall

The first version admitted nothing from a backlog of 0.75. Batches then timed out for a minute on a node whose store was idle. The likely reason is that the backlog counts the sublevels of
level 0, while Pebble compacts by their greatest overlap, which can be less. A backlog now only lowers the rate, and only beside other writes. Pebble compacts at 12 again instead of 14.
