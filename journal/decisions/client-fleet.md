# A fleet of 2,000 clients

## Problem

With TLS and 500 puts/s a node, 2,000 clients took a node from 0.123 to 0.222 cores in two runs of `BenchmarkClientFleet`, which is 80% more. In the 20 s after a node's restart, the p99 was 88 and 23 ms.
The targets are 15% and 15 ms. A profile put 0.78 of the additional 1.45 CPU-seconds in TLS handshakes, and most of the rest in the connections around them.

All runs shared four CPUs among three nodes and the clients. With 20,000 open files, a node admits 2,512 clients, and so refused their writer connections.

## Changes

| Cause | Change |
| --- | --- |
| Each poll of the directory opened a connection, 33 a second on each node | A client that has made a request since its last poll uses an open connection |
| A refused writer connection was dialled again each minute, and is refused only after its handshake | Every 15 minutes |
| The ordinary connection closed beside a busy writer connection, so gets and redirected writes needed a handshake. Found by reading | One ping a minute keeps it |
| Each connection's certificate was hashed every second. Found by reading | Once for each distinct certificate |
| A client reconnected only after a failed dial, so a write waited for the handshake | The end of a busy connection starts the reconnect, and requests first ask a connected replica |
| A client reconnected to one node a second, which is minutes for a zone of 200 | Only a failure is followed by that pause |
| Leaderships returned after 2 s, however many handshakes remained | The node reports a surge of handshakes, and the balancer's transfers wait for its end, at most 20 s |
| The pool's 1,024 connections included those for large requests, so a bulk load on 600 nodes would evict the others | 4,096 |

These were not measured one by one. Without the report of a surge:

| Machine | Cores a node: one client; 2,000 | More CPU, % | p99 after the restart, ms |
| --- | --- | --- | --- |
| Nearly idle | 0.073; 0.085 | 16 | 5.8 |
| Other work on every CPU, three runs | 0.102; 0.140. 0.126; 0.146. 0.103; 0.130 | 38; 16; 26 | 13.6; 954; 17.7 |

The last row is why the surge is reported. The only run with that report was on a machine as busy, and had a p99 of 20 ms, so its gain is not established. The CPU that remains is probably a read, a write and a wakeup for each put, which one client shares among the puts of a cycle.

## What failed or was not built

- The first polls used any open connection. That kept tunnels open for ever, which two tests found, and kept the connections to endpoints, with which a node reached its limit. Some first puts then took 3.5 and 4.7 s.
- Reconnecting after every closed connection would never end on a full node: it closes idle connections, and each successor displaces another.
- TLS session resumption was not built. It would save the certificate's verification and signatures, about half of a handshake by the profile, but not the key exchange.
  Tickets would have to outlast a restart, which is when they matter, and to end with each change of a CA or a client's certificate. Avoiding handshakes needed neither.

## A failure that was the load generator's

`bench nightly --profile night --nodes 20` had a write p99 of 1 to 3 s, on servers that used 0.27 cores. The guess was 2,560 first handshakes at the handshake gate, but the delay lasted for the whole run.
At 10,000 writes/s the writer has seven schedules and one for reads, and it had eight processors. A schedule holds a processor while it sleeps in `select`, so none polled the network.
Each schedule now adds a processor. In three runs in turn, on a shared machine, the p99 was 7.0 ms with that, 1,114 ms without it, and 166 ms with it while other work took half of the servers' CPUs.
