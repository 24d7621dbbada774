# What a page tells its client

## Problem

The Go client judged a node by the latency of its pages alone. That gave three faults, the first two of which the [run on 450 servers](where-the-time-goes.md) showed.

| Fault | Cause |
| --- | --- |
| Default readers fell to 2, and the pass was 8 times slower | A page took 260 ms without any queue, and everything above 150 ms counted as a queue |
| Idle followers did not relieve the last three leaders | A node without a recent page was assumed to have the typical latency. In the tail only slow nodes are read, so the typical latency became theirs |
| A page waited 1 s for a silent node, and a write 250 ms | A page in a long queue looks like silence, so an earlier hedge would have multiplied the load of a saturated cluster |

## Decision

A header states the page's **queue time** and its **service time**, which is the barrier, the build, and the node's recent time for sending that many bytes to a client that keeps up.
Whatever else the page took is a wait that the job causes: at the node, on the job's link, or for its CPU. A queued page sends **notices**. The query for cached intervals also returns the age of the oldest waiting page,
and a client that sees a saturated replica sends that query to the others.

Mock records behind the real page server and scheduler, on virtual time (`kvclient/page_health_test.go`). Each change is switched off by itself.

| Model | Without the change | With it |
| --- | --- | --- |
| 45 nodes whose pages take 260 ms; 4 jobs for 10 s. 64 fixed readers get 4,005 pages | 617 to 650 pages | 3,764 to 3,819 |
| One partition, whose leader can serve 1,200 pages in the run; 10 jobs | 2,115 to 2,150 pages | 3,167 to 3,258 |
| 3 saturated nodes with queues of 1.5 s; the early hedge without and with notices | 3.0 requests a page, and 76% from followers | 1.05, which is the requests in flight at the end; 1 to 2% |

Three real processes on a shared machine, with the leader stopped by SIGSTOP. Cells are the longest call in ms, of two clients in each run.

| | Page | Write |
| --- | --- | --- |
| Before | 1,006; 1,008; 1,005 | 306; 389; 376 |
| After | 335; 350; 320; 331 | 328; 349; 318; 326 |

**The run on 450 servers has not been repeated.** A client's first page from a cluster, and every page while it hears from nodes of 0.3.0, still wait 1 s.

## Rejected, on paper

| Option | Why not |
| --- | --- |
| Only the queue time as the signal | A job behind a slow link would rise to 64 readers, and hold that many pages of the nodes' memory |
| The least observed latency as the baseline | On those servers the p99 was five times the median, so the least is far below the mean. A job that joins a saturated cluster never sees it |
| A trailer with the exact service time | One more packet for each page, where a mean suffices |
| Assume that an unknown follower is idle | In a large saturated cluster nearly every follower is unknown, so pages would leave the leaders' caches |
| The leader refuses a page that would wait long | The request loses its position, and with all nodes saturated it only circulates |
| Move a page that is already waiting | That closes its connection, and the new handshake costs the saturated leader about as much as the page. Its queue drains within one wait, once later pages go elsewhere |

## What I got wrong

- I started the typical latency at the first sample. A slow first leader then became the norm, and kept all 200 pages of an existing test.
- I derived the long hedge from the typical latency only, and dropped the best replica's. The typical one rises slowly, so saturated nodes of 0.3.0 got needless hedges: 5.1 requests in flight for each job instead of 3.2.
- I counted the wait for a connection as service time, since handshakes are slow on busy nodes. But they are also slow in a client that lacks CPU, which then got more readers and dialled more.
  With 40 jobs on one CPU of a busy machine, and cold data, a page took 1.9 to 2.2 requests. It takes 1.7 without that, and took 1.4 and 1.6 before these changes.
  Most of those hedges follow a slow dial, and each loser closes its connection. That loop remains.
