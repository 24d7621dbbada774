# Writer connections

## Problem

A leader holds small writes until its next [cycle](write-cycle.md), but each write's packet still woke a thread, which only decoded it and slept again.
With 128 clients that is one wakeup a write.

## Options

| Option | Verdict |
| --- | --- |
| Read all client sockets only when a cycle starts | A prototype went from 191 to 175 µs a write at 5,000 writes/s, and raised a get's median from 0.8 to 4.0 ms |
| Defer a connection that has recently carried only writes | Not built. Most clients also read, and each first get would wait |
| Mark gets as TCP urgent data | Not built. A proxy that does not read urgent data inline loses a byte |
| **A second connection for writes that are not sequential** | Kept, in `7a0b3fb1` |

The runtime wakes a thread for input to any descriptor that it knows, and has no switch for that. So the node duplicates the descriptor, closes the original, and keeps the duplicate in an epoll instance of its own.

The connection is optional. No call waits for its handshake, a node refuses it beyond half of its limit, and any other connection displaces it. So a node serves as many clients as before.

## Result

`night` without scans and with a fixed period of 4.9 ms, on 4 shared CPUs. Deferral was switched at random every 250 ms within each run, for 42 periods each.

| Run | Process µs a write, mean: woken; deferred | Voluntary context switches a write |
| --- | --- | --- |
| With writer connections opened after 32 writes, so partly during the run | 554 ± 11; 539 ± 13 | 2.9; 2.3 |
| After 8 writes (kept) | 513 ± 24; 472 ± 12 | 2.8; 2.2 |

A first run, in which the busy host shortened the period, showed nothing (587; 583). On an idle 32-core guest, a commit with this and other changes had 2.2 wakeups a write instead of 2.9, and 253; 256; 271 thousand records per CPU-second
against 263; 258; 249. **So the gain is a few percent at most, and only the count is certain.**

## Costs

- A client pays a second handshake for each node.
- The node cannot see when a deferred write arrived, so it spreads a cycle's writes evenly over the period. Its latency metrics include that estimate. The kernel's timestamps would need a parameter in every handler.
- The loop decrypts and decodes. With more than 128 connections or 64 KiB from one in a cycle, a goroutine does for the next second, so that an overload is still refused at once.
