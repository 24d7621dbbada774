# Filling the link without a queue

> **Superseded** by [link-drains](link-drains.md) and [send-window](send-window.md). No rate limits the link any more.

## Problem

On a 1 Gbit/s link, scans raised write p99 from 4 ms to between 17 and 67 ms. The limit of `background-scheduler.md` fell only after writes had taken 7 ms, and
looked every 50 ms. By then the queue was long, so the limit kept returning to the link's rate. On virtual networks with noisy round trips, it stayed at its minimum share instead.

## The signal

| Signal | Verdict |
| --- | --- |
| Write latency (the old one) | Late, and confounded by the disk. A node that leads nothing has none, and sync batching now spends latency on purpose |
| TCP's smoothed round trip on bulk sockets (the old one) | Includes the client's queue and delayed acknowledgements, and is stale on an idle connection |
| Bytes in the local queue discipline | Not built: it cannot see a hypervisor's shaper, or the inbound queue |
| **Pings on the Raft connections** (kept) | They wait exactly where writes wait, in both directions. Released nodes already answer them. Under a priority queue they see nothing, so pages take the whole link |

A ping every 5 ms goes to the peers in rotation. Only the node's own link delays five in a row. With feedback after 25 ms, the search for the capacity is cheap: a rate that grows
by *g* of itself a second queues *g t²/2* after crossing it. That is 3 ms once at the start, and about 1 ms every 5 s afterwards.

## What failed

`link_test.go` drives the real pacer against a model queue. The first two faults were found there, and the others on real servers.

| Attempt | Result | Replacement |
| --- | --- | --- |
| Believe every queue at or above the last one's rate | Delays of 60 ms in every 700, with no queue, left 26% of the link | Drain at once, but lower the target only for a queue that recurs, or forms within 3% of the known capacity: 92% |
| Drain by 30% a signal, and count time while pings are delayed | After a fall from 500 to 12 MB/s, the queue's p99 was still 51 ms from 8 s on | Square the decrease, and count only undelayed time: 2.2 ms |
| Noise is the third quartile of all recent pings | At 100 Mbit/s it had learned 50 ms from the load phase, and then from its own queue: write p99 206 ms. At 1 Gbit/s it crept from 0.3 to 1.1 ms | Ignore pings without bulk data, raise the noise only just after a drain, and cap it: 11.5 ms |
| One standard of evidence for every host | With 20 to 30% stolen time, pages took 30 to 48% of the link. A model of that, with clustered delays and a sender that pauses, gave 2% | Where delays often *fall* by 3 ms, which a queue cannot do, require ten pings and grow at 70% utilization: 77% in the model, with a queue p99 of 9 ms. Growing at 60% and requiring three queues gave 90%, and 21 ms |
| Raise the noise during the 128 pings after any drain | In `production`, a fluctuating queue passed for noise, which raised the threshold, which lengthened the queue: p99 47 and 54 ms. The model's smooth queue had hidden it | Raise it only while the limit is 20% below a rate that the link has carried: 13.9 and 9.7 ms |
| End a drain at the first undelayed ping | Sudden noise counted as a series of queues, and took the limit from 134 to 2 MB/s in a second | Three in a row. Over the first 3 s in the model, about 60% of the link instead of 14% |

The target grows only after 25 ms of uninterrupted transfers at 85% of it. One page lasts 9 ms, too short for five pings, so paced jobs would otherwise raise it beyond the link undetected.

## Steps and kernel pacing

Three one-core nodes, TLS, random values, 40 jobs, 1,500 writes/s, 16 s including the first search. Five clusters ran side by side on one 32-vCPU guest, which
overloaded it, so compare only within the table. Three runs each; the first had 9% stolen time.

| Step on the link | `SO_MAX_PACING_RATE` | Link in page bytes, % | Thousand records per CPU-second | Write p99, ms |
| --- | --- | --- | --- | --- |
| 1.2 ms | No | 71; 75; 78 | 138; 136; 143 | 21; 13; 16 |
| 2.4 ms | No | 68; 72; 74 | 133; 135; 144 | 24; 15; 15 |
| 4 ms | 104% of the limit | 71; 74; 73 | 133; 132; 136 | 25; 17; 15 |
| 9 ms, a whole page | The same | 75; 75; 77 | 137; 133; 139 | 28; 18; 16 |

Fewer wakeups of the sender saved no CPU, so kernel pacing was not kept. It was one `setsockopt` a page.

`--profile production` for 30 s including the first search, on an 8-vCPU guest with under 3% stolen time and a p99 of about 5 ms without scans. Its data was 3.3 to 3.8 times the page cache, below the profile's gate of 4. Each figure is one run:

| Queue | Step | Decrease; time until the next queue | Link in page bytes, % | Write p99, ms | Cores a node |
| --- | --- | --- | --- | --- | --- |
| Priority | 1.2 ms | 8%; 2 s | 90.7 | 9.3 | 0.68 |
| FIFO | 1.2 ms | 10%; 2 s | 78.3; 74.0 | 13.9; 9.7 | 0.53; 0.49 |
| FIFO | 1.2 ms | 15%; 7 s | 73.8 | 13.3 | 0.56 |
| FIFO | 0.6 ms | 15%; 7 s | 73.1 | 8.8 | 0.55 |
| **FIFO** (kept) | 0.6 ms | 10%; 5 s | 64.0 | 9.5 | 0.58 |

The first search is a large part of so short a run: in the fourth row it took 13 s, because the jobs did not fill the limit.

With the kept settings and cached data, one run each: 100 Mbit/s gave 77% at a p99 of 9.9 ms, and 10 Gbit/s gave 20%, on 0.87 of the core, at 9.6 ms. During repair without scans, the worst node's p99 was
8.6, 9.9 and 25.7 ms, with 1, 9 and 14% stolen time.

**Alternating with the old pacer was inconclusive,** because five of six runs had 5 to 33% stolen time. Behind a FIFO queue, with random values for 20 s, the old one gave 80, 37 and 76% at 14, 50 and 19 ms,
and this one 65, 63 and 69% at 44, 12 and 16 ms. Behind a priority queue, the old pacer with marked sockets gave 85% at 9.7 ms in the one quiet run.

## Cost

`perf` on one server's core, photo records, in % of the core, one run each:

| Load | Yields | Waits for the pacer | Sending pings | The runtime's scheduler and monitor, for writes too | Building and sending pages |
| --- | --- | --- | --- | --- | --- |
| Unpaced, 70% of 1 Gbit/s | 0.8 | 0.9 | 0.3 | 2.5 | 28 |
| 73,000 records/s | 0.2 | 0.1 | 0.1 | 2.2 | 5.6 |

The first three are about 0.06 µs a record at either rate. A raw system call for the yield was meant to keep the runtime's monitor asleep; it took 0.6% with it and 0.5% without, so that was not kept.
