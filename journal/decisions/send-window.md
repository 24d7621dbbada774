# A send window instead of a rate

This replaces the controller of [link-pacing.md](link-pacing.md) and [link-drains.md](link-drains.md).

## Problem

`production` missed its write p99 of 10 ms in 9 of 9 runs on an idle machine, at 10.5 to 46 ms. A trace of every stage showed that three quarters of the slow writes
had waited longest in their own node's outbound queue. The controller found the link's rate by exceeding it, which queued 4 to 9 ms at each probe, and a write crosses three such queues.
Pages also took their tokens first and then waited for a worker, so their steps left together.

## Options

All figures in this section are of prototypes on `eebdd1a`, with three one-core nodes at 1 Gbit/s on a busy guest. Cells are the worst node's write p99 in ms.

| Option | Scans | Verdict |
| --- | --- | --- |
| The controller | 9.6; 9.7; 10.4 | |
| Only sending each step when it is admitted | 16.4; 10.9; 8.2 | No gain alone |
| That and a fixed 104 MB/s | 8.5, at 81% of the link | An operator must know the rate |
| **A window of two steps, freed by TCP's acknowledgements** | 9.9; 8.3; 8.0, and 21% more records | Kept |
| A window of one step | 6.5, at 22% of the link | Rejected |
| Acknowledgements 20 ms late, and pings after 2 ms | 6.4, at 23% of the link | Rejected |
| The same, with pings after 0.3 ms | 8.8; 9.3; 9.3, at 83 to 88% | Pings alone can free the window |

With that window, repair went from 12.2, 12.9 and 11.7 to 9.9, 8.8 and 10.9, and values of 1 MiB from 11.0, 14.6 and 11.1 to 9.7, 9.3 and 9.0.

The prototype hooked every socket write, kept the least delay for ever, polled every 0.4 ms, and had met only clients in its own zone. The product counts only bulk data and preloaded values, so small writes pass no hook.
In the model, counting those values took their mean queue from 1.8 to 0.9 ms, and their transfer from 35 to 19 ms. They count only as far as bulk data has sent as much, which is its minimum share. Acknowledgement timestamps on the socket's error queue would have avoided polling. They were not tried, because Go's poller treats that queue as an error.

## What failed in the model

`model_network_test.go` has FIFO links, TCP's acknowledgements, pings, and the eleven kinds of noise of the old tests. Unlike before, the noise delays acknowledgements too.
A window of rate times delay is unstable in both directions. If the base delay is too low, the measured rate falls, and the window with it. If it includes the node's own queue, both grow without a bound.

| Attempt | Result | Replacement |
| --- | --- | --- |
| Subtract a step's time on the link from the delay sample | 4% of the link under random noise: at a low rate, that time hid the whole delay | No subtraction. The sample is the age at the last check that failed, which is 0 within a zone |
| Sample whenever the window happens to be empty | A queue of 53 to 525 ms with pings, because a ping follows the whole window | Samples only after a drain, and at most twice the round trip of a ping on the empty link |
| The median of three samples | 46 to 50% of the link under random noise | The highest of five, but at most twice the second highest: 85 to 92%. One spike still counts for nothing |
| A ping at every late check | 3% of the link with peers at 5 ms, and 30% at 1 ms. Each peer takes one ping at a time, and both went together | Pings are half a round trip apart: 95% and more |
| A larger window while pings free it | Queues of 28 to 31 ms when acknowledgements and pongs mixed | The row above |
| Ping as soon as the steps are admitted | A queue of 3.9 instead of 1.0 ms: the ping overtook steps that their goroutines had not written | No ping while a recent step is unwritten |
| Treat a step as proven after 100 ms and four base delays | After a fall from 120 to 2 MB/s, timeouts became delay samples, and the queue reached 2.6 s | A timeout of 5 s, which gives no sample |
| Wait for the regular drain when a delay of 20 ms ends | A queue of 17 to 21 ms | A proof that is much younger than the base delay starts a drain: 7 ms |
| Round-robin among classes by turns | Repair got 20% beside pages, because its steps were smaller | Equal bytes, and a recipient's window that allows for the node's own queue: 46% |

### Several senders into one node

The node's window does not protect a recipient: a pong from another peer frees it. So a flow to a node has a second window. Its size follows the flow's own share, so the queues of several senders add up to one.

| Base delay of that window | Result |
| --- | --- |
| The least sample | A late sender measures the queue of the earlier ones, and adds its own: up to 10.9 ms with eight |
| The same, with drains | 7.4 ms, but 1% of the link to a node at 5 ms, and 2 to 10% under noise |
| **Also at least the base delay of the node's link, which pings measure while the flow waits** | 1.4 ms with two or four senders, and 4.3 to 5.5 with eight. 68 to 83% to a node at 1 to 30 ms |

## What failed on real TCP

Three servers had links of 200 Mbit/s, and a program between two TUN devices added 50 ms to the round trip of some clients. The machine was overloaded, so queues are longer than on a quiet one. One run each.

| Clients | Share of the link | Queue p50; p99, ms |
| --- | --- | --- |
| Go clients nearby | 70 to 91% | 1.2; 2.9 |
| Those, and ten that stall | 84 to 91% | 1.2; 2.9 |
| Distant Go clients, which limited the rate themselves. The controller gave 36 to 54% | 42 to 54% | 0; 2.4 |
| 16 distant HTTP clients in slow start. The controller gave 79% | **19%**, and 70% after the fix | 0; 0 |
| Two HTTP clients, and eight that read in bursts | 88%, and 91% | 1.2; **12.7**, and 1.5; 5.6 after the fix |

- Bytes that TCP still holds say nothing about the link, so their proofs do not count towards the rate. But the failed checks before such a proof did count, and the rate fell to its minimum. The model had no such clients; it has now.
- A gateway's socket accepted whole pages, which left at once when a client resumed. It now holds 64 KiB of unsent bytes.

## On a quiet machine

Three one-core nodes with 40 unpaced jobs and 128 writing clients, on 32 EPYC vCPUs. The versions of each pair alternated; the second pair is a later build.

| Version | Thousand records/s a node | Thousand records per CPU-second | Worst node's write p99, ms | Get p50, ms |
| --- | --- | --- | --- | --- |
| The controller | 321; 333; 336 | 526; 589; 606 | 14.1; 11.5; 12.7 | 1.6 |
| The window | 399; 394; 397 | 622; 582; 597 | 11.5; 11.1; 11.4 | 2.2 |
| The window | 403 to 408 | 654; 677; 712 | 11.2; 10.9; 10.8 | 1.9 |
| **Steps spaced at 90% of the rate** (kept, at 92%) | 375 to 383 | 650; 691; 715 | 11.1; 10.4; 10.4 | 1.2 |

A full window is a standing queue of 1 ms, which a get crosses three times. So after a sample that confirms the rate, steps leave just below it for 140 ms. I expected that to take 2 ms off the write p99, and it took 0.4:
in these runs, about half a percent of the writes missed a [cycle](write-cycle.md) or met a slow sync, whatever the link did. `dense` at 5,000 writes/s had 25.3, 13.8 and 13.1 ms with the full window,
16.5, 14.9 and 13.0 at 80%, and 11.1, 19.3 and 11.0 with links of 10 Gbit/s.

Spacing exposed two traps of rounding in the model. A window of one and a half packets let a small step of repair displace a packet, and the rate stayed at 63%; it now holds at least two. A flow to a node at 0.4 to 1 ms stayed at 26%,
because its proofs came at the second check, and its window covered less than two. Its rate also never grew beside pages, because a step that its window had only shortened did not count as a limit. Eight senders now queue about 3 ms.

A real repair at 100 Mbit/s then queued 8 ms at its recipient, because four flows started at 16 MiB/s each. Starting them at their minimum share gave 1 ms, and showed two more traps, which a sweep of round trips now guards against.
A flow whose window emptied at every step never measured its rate. And a recipient at 0.7 to 1 ms got 5 to 44% of the link beside a nearer peer, whose pong set the base delay to 0 although acknowledgements drove the window.

With BBR, a tenth to a third of the checks found bytes that TCP's own pacing still held, which caused 20 to 100 pings a second at a night's rate. Another congestion control for bulk sockets was not tried.

### What slow writes still wait for

Execution traces of all three servers and the writer, three runs each with spaced steps and a period of 4.9 ms. A write of over 10 ms counts for every event that it overlaps.

| | Unpaced scans | `dense` at 5,000 writes/s |
| --- | --- | --- |
| Write p99, ms | 11.3; 10.9; 10.6 | 11.5; 13.2; 12.6 |
| A sync of over 3 ms; the median takes 0.5 | 43 to 50% | 51 to 64% |
| The loop runs for over 2.5 ms, which includes time off the core | Rare | 54 to 81% |
| A collection | | About 25% in two runs |
| Nothing that was traced | 38 to 48% | |

The p99 of a sync was 3.3 to 3.8 ms, about one tick of the kernel. In a C program, a direct synchronous write beside a spinning thread had the same p99, and 1.3 to 1.5 ms in three of four runs in which that thread called `sched_yield`. A short time slice changed nothing.
In `dense`, the slow writes came in bursts, beside flushes and compactions.

The clients' p99 beside scans was about 1.5 ms above the leader's. So while bulk data waits for the link for over half of the time, the cycle's period aims at 7 instead of 8 ms. A night's load stays below that share.

## Known limits

In the model, the window keeps less of the link than the controller did in three cases, although those tests delayed only pings then. A sender that pauses on a noisy host gets about 70%, and a queue whose delay fluctuates threefold 60%.
A sender far below the link loses half of its rate under a delay of 5 ms in every second 50 ms. A flow to a node got 4% under an exponential delay with a mean of 3 ms, until its base delay included the jitter of the link. It now gets 63 to 81% on four seeds, on one of them with a queue of 12 ms.
