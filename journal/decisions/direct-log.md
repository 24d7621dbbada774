# The direct log

## Problem

With [cycles](write-cycle.md), a node syncs about 200 times a second, and a profile gave the log 69 of a write's 540 µs. A sync woke the sync thread three times and the
main thread once. The unsynced write of `LAST-WRITTEN` was an ordinary system call, so it also woke the runtime's monitor thread, which then polls.

"Quiet" below is an idle 32-core guest, with three alternating runs. "Shared" is 4 CPUs of a guest at a load average of 20 to 200, where counts hold and times only rank designs.

## Options

A prototype model of the floor, without a store, took 106 to 128 µs a write with a sync thread, 98 to 116 with the sync on the loop, 90 to 108 with `O_DIRECT` too, and 85 to 104 with io_uring.
In a prototype of the product, the sync on the loop doubled the median on a disk with 2 ms syncs, so it was not built.

Commit `b9ed48b6` switches at random every 250 ms within one run: `night` without scans, shared, 37 periods each, a standard error of about 20 µs.

| Option | Process µs a write, median | Voluntary context switches a write |
| --- | --- | --- |
| As before | 667 | 7.1 |
| `LAST-WRITTEN` by a raw system call; all rows below include that | 614 | 5.4 |
| `O_DIRECT` on the sync thread | 621 | 5.4 |
| `O_DIRECT` and `RWF_DSYNC` through the kernel's older AIO | 566 | 3.0 |
| **The same through io_uring** | 592 | 3.0 |

So about half of the gain was the monitor thread, which I had not suspected. `O_DIRECT` by itself gains nothing, as in [raft-log.md](raft-log.md).

**AIO was my first choice,** because Docker's default profile permits it. But a process with an AIO context closes its sockets 70 to 133 ms after SIGKILL, against 0.4 to 0.8 ms without one:
its exit waits for the kernel to free the context. That would triple a failover. With io_uring, `BenchmarkFailover/SIGKILL` gave 0.23; 0.26; 0.15 s against 0.24; 0.27; 0.13 (shared).

**No library fits.** Those that I found have no recent releases or need Linux 6.18, and the submission must be a raw system call. The ring has one entry.

## Result

`4160a2f1` against `358aa123`, `night`, quiet:

| | Before | After |
| --- | --- | --- |
| Thousand records per server CPU-second | 229; 213; 213 | **263; 258; 249** |
| The same per core-second | 208; 194; 194 | 241; 237; 228 |
| Worst node's write p99, ms | 8.1; 10.1; 11.5 | 9.9; 8.0; 8.9 |
| Wakeups a write | 5.6 | 2.9 |

**Part of that gain is moved, not saved.** A kernel thread issues the cache flush, on the CPU that takes the disk's interrupts, and neither figure counts that CPU. One profile put it at very roughly 20 µs a sync, or 8 µs a write, before its own context switches.

Shared, one sequential writer made 640; 530; 498 puts/s against 456; 458; 366. On loop devices with syncs of 2.7 ms, the median write took 8.2; 7.7; 7.8 ms against 8.1; 8.9; 9.7.

`32357616` then replaced the raw write of `LAST-WRITTEN`, 11 µs a write in the profile, by a copy into a mapping. It was not timed by itself. Writing that file less often would have weakened [its evidence](../bugs/zeroed-log-end.md).

## What went wrong, or would have

- **Peak writes fell.** With 256 closed-loop writers, shared, the ring gave 27; 28; 24 thousand writes/s against 40; 34; 35, while other processes kept the interrupts' CPU busy. The kernel thread does not preempt as the sync thread does.
  With completions on the server's own core it gave 31; 31; 30 against 34; 32; 34. A longer time slice for the server gave 31; 33; 33, but lets every neighbour preempt it too.
  `2cd3c2b9` gives back-to-back batches of over 8 KiB to the sync thread: 32; 35; 31 against 36; 33; 35. Its first form measured from the previous write's start, so a slow ring kept itself selected (37; 33; 22 against 36; 36; 34).
- **A write outlives its process.** A node on a stalled disk exited at once after SIGKILL, where it used to wait for its sync. Its successor could write a new batch at the same offset first.
  The direct descriptor therefore holds a `flock`, which the write keeps, and opening a log file waits for it.
- **The kernel finishes a write on the thread that submitted it,** and cannot while that thread waits for a disk. So `blockingio` moves such a call to another thread. That follows from the kernel's design, and I did not measure the delay without it.
  A page fault or an ordinary system call on that thread can still delay a sync.
- **A submission can block** on the journal, for the file's timestamp, and holds its processor. So the ring is used only within 50 ms of the previous write. Three times out of three, a node with one processor answered during `fsfreeze` on Linux 7.3.
- **XFS refuses a write that must update the timestamp without blocking.** The ring made 19% of the syncs there, and 83% with `lazytime`, as on ext4.

## Whole blocks

A direct write starts at a block boundary, so it repeats the synced bytes of that block. The kernel's writeback did the same before, and both assume that a sector holds its old or its new content.
Padding each batch to a block would drop that assumption, and would add about 2 KiB to each sync of about 5 KiB. The format is unchanged, and the simulation runs the same writes.
