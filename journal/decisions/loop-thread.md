# A thread for the loop

## Problem

The loop waits in the runtime's poller. Goroutines read the peers and wait for the log's sync, and post to it. A prototype with a thread and a processor of its own, and an inline sync, went from 540 to 480 µs a write.
The question was what remains of that after the [direct log](direct-log.md) and [writer connections](writer-connections.md).

## Options

Commit `a28083cf` is a prototype of two steps. With `own`, the loop reads its peers, and submits and reaps the log's writes. With `thread`, it also waits in a raw system call, on a locked thread with an additional processor.

Variants switched at random every 250 ms, on 4 shared CPUs. Cells are the mean process µs a write, and voluntary context switches.

| Variant | One core, 500 writes/s a node | The same with scans | Unpinned, 2,000 writes/s a node |
| --- | --- | --- | --- |
| As it is, on one processor | 490 ± 12; 2.1 | 547 ± 19; 2.4 | 240 ± 3; 0.5 |
| `own` | 514 ± 24; 2.2 | 536 ± 17; 2.4 | |
| `own` and `thread`: two processors | 505 ± 11; 3.0 | 533 ± 18; 3.4 | 246 ± 5; 0.8 |
| As it is, on two processors | 531 ± 12; 3.5 | | 261 ± 4; 1.1 |
| `own` and `thread`: three processors | | | 267 ± 6; 1.1 |

**On one core neither step gains anything.** The whole scheduler is 27 µs a write in the profile, and four wakeups in each cycle remain in any design: the timer, the peer's append, the disk and the acknowledgement.

**On two busy cores the thread did gain,** much more than the 6% that the last column led me to expect. `dense` at 5,000 writes/s a node, three alternating runs on an idle 32-core guest:

| | `9fe66cbe` | With `own` and `thread` |
| --- | --- | --- |
| Thousand records per server CPU-second | 134; 139; 137 | **165; 166; 156** |
| Write p50; p99, ms | 8.1; 74, 30, 25 | 6.2; 72, 49, 20 |
| Get p50, ms | 5.1 | 4.0 |

The load generator was late in those runs, and they precede the send window and encoding in the client, with which the unchanged loop gave 175; 166; 154. I did not find the cause of the gain, nor measure it on top of those.

## Decision

The loop has no thread of its own yet. For one core that is the result of the measurements. **For two cores it is open, and the next thing to try.** The prototype cannot ship:

- A goroutine that the loop wakes waits in the queue of the loop's processor, which sleeps in a raw system call. Only an idle processor takes it, so under unpaced scans a get can wait until the loop is preempted.
- The monitor thread preempts the loop every 10 to 20 ms, and each time a locked goroutine changes threads twice.
- The loop would answer pings, so a long round would look like a failure, and like a queue on the link.
- It blocks the loop for the admission of a peer, and for every sync that does not use the ring.

So the timer descriptor, the sync goroutine and the peers' readers stay, and with them the yielder. The [processor switch](single-processor.md) still saves about 8%, by the first and fourth rows.

Sending a cycle's replies in one submission of io_uring was not built. They take 12.7 µs a write in system calls, of which 12.2 are inside the kernel's send.
