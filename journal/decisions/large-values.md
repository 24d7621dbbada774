# Small writes beside values of 1 MiB

## Problem

With 0.5% of 1,500 writes/s at 1 MiB, on links of 1 Gbit/s, the other writes had a p99 of 17 ms without scans. A value takes 8.4 ms on such a link. By arithmetic:

| Small writes wait | For | Share of the time |
| --- | --- | --- |
| On their client's connection, and in the queue towards the leader | 8 ms | 2% |
| In the queue of the leader's link, behind two copies | 17 ms | 4% |
| Behind the entry, in its partition | 20 ms | About 1% |
| For the sync that holds it | 2 to 3 ms | 2% |

## Options

| Option | Verdict |
| --- | --- |
| A second, paced connection between peers | Not built. Pacing lengthens the third wait, which alone reaches the p99 |
| Values in files of their own, and a reference in the entry | Not built. It also removes the last wait, which is the shortest, for a new log format, garbage collection, and a way to fetch a missing value |
| **Send the value first, and omit it from the append** | Chosen. Raft, the log and old nodes see the same entries |

The transport finds a preloaded value in an entry by its bytes, and omits only the prefix that it has sent. So the leader need not wait for its second follower,
and a preload that is refused, late or lost with its connection leaves an ordinary append. A window bounds the queue without an estimate of the link's rate. Each value has its own, so
concurrent values still fill a link. The client's second connection gets its window from the size of its send buffer.

The first version answered a fragment on the connection that brought it. Two nodes that had dialled each other at once send on different ones, so every preload timed out.

## Result

The client's connection and the preload were measured together. Three one-core nodes with TLS, without scans, one run each on a quiet 8-vCPU guest:

| | Write p99; on the worst node, ms | Large writes: p50; p99, ms |
| --- | --- | --- |
| Before | 17.4; 18.9 | 30; 42 |
| After | 8.0; 8.3 | 30; 51 |

With 40 unpaced jobs and 100,000 keys on an idle 32-vCPU guest, `025e658` against `6a4f6d3`, which also has the new pacer of pages; alternating runs of 10 s:

| | Before | After |
| --- | --- | --- |
| Write p99, ms | 42; 51; 49 | 12.4; 10.0; 14.3 |
| On the worst node | 65; 55; 90 | **13.6; 10.5; 16.6** |

That still misses 10 ms, and I did not trace the rest. The candidates are the shared sync, with three nodes on one disk, the copies on the loop, and pages that encode a whole value at once.

With 8 closed-loop writers and 80% large values, preloads lowered the rate from 84 to 68 writes/s, and the small writes' p99 from 112 to 31 ms (one noisy run, side by side).
