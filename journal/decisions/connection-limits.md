# Connection limits

## Problem

Limits followed only `--memory`, so idle HTTP connections could take every descriptor. With 3,000 Go clients on three nodes that admit 1,024,
each node kept a different third. Nearly every client then waited for one leader while it held its other connections: about 10 puts/s.
Buffers and queues had limits for each connection, so 200 connections that never read took a node with `--memory 256MiB` to 946 MiB.

## What was tried

`BenchmarkManyClients` with 3,000 clients in one process, on a machine with a load average of 30 to 150 on 32 cores. Puts/s.

| Step | Plaintext | TLS |
| --- | --- | --- |
| First come, first served | 9 to 2,179 | Not measured |
| Every node keeps the clients that started first; refused ones redial at a paced rate | 22,149 | 29 |
| Backoff after a slow, failed handshake | 7,951 to 17,746 | 55 to 7,677 |
| Refusal from the ClientHello; half of the handshake slots reserved | 18,447; 20,086 | 3; 7, but `cluster status` gets in |
| At most 32 TLS dials to one node from a client process (chosen) | 10,148 to 14,784 | 5,590 to 9,715 |

We took the TLS collapse for a shortage of server CPU. Counting dial results showed the client process instead: with thousands of handshakes in
its run queue, each took 1 to 3 s, and the node closed them as silent. The start time is the client's own clock, not an age, because queueing would make
nodes disagree about ages. Skew affects only fairness.

## Memory

Buffers shrink as connections multiply, and unread responses and requests in handlers have budgets: the 200 connections now reach 135 MiB.
A Raft queue may hold as much as is free in the shared budget, so stalled peers always leave some for the others.

## Open

Peaks of up to 249 MiB with 1,000 TLS clients leave little margin, and one run of 1 MiB puts over HTTP reached 270 MiB on the loaded machine.
The cause was not traced. `GOMEMLIMIT` is a soft limit, and the margin in `ConfigureRuntime` is 16 MiB at this size.
