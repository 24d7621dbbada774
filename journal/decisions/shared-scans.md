# Sharing disk reads among jobs, and choosing a job's concurrency

## Problem

Each job read the partitions in its own random order. In the `production` profile, where a node stores 4 to 7 times its page cache,
40 jobs read 0.66 bytes from disk for each byte delivered. With the default of 8 workers, 40 jobs have 320 requests in flight, which
leaves most of 600 nodes idle.

## Order of reads

A job chooses a node without regard to any cache, and then what to read there. Hints that chose the node would gather all jobs on it.

| Choice | Alternative | Reason |
| --- | --- | --- |
| The node with the fewest of the job's readers, then with the least progress | A random node | A random choice leaves some nodes unvisited for longer than their cache lasts |
| A query before each visit, on the connection that the pages then use | Hints in page headers | The first visit would have none, and later ones would be a round old |
| The node lists intervals, and probes one random block of each with `RWF_NOWAIT` | Files and offsets; `cachestat` | Intervals outlive rewrites. `cachestat` needs Linux 6.5, and walks every page |
| Without a cached interval, go on from the node's latest read | A random interval | What one job loads is then what the others need next |

`bench nightly --profile production --rest-duration 0` on an 8-core virtual machine, one run each, with 2 workers a job unless stated. All were exact.
The last column comes from a temporary trace of each page. The first row is an earlier commit, which stored 786 MiB a node instead of 487.

| Policy | Read for each byte delivered | Share of page bytes that were cold |
| --- | --- | --- |
| Shuffled partitions | 0.66 | |
| The oldest cached interval, for 4 MiB | 0.23 | 0.16 |
| And the visit ends where the cached range does | 0.19 | 0.11, in the first 50 s |
| And the newest third of the cache first, and no reads from busy followers | 0.15; later 0.15 | 0.056 |
| The same with the default concurrency | 0.18; later 0.17 | About 0.09, from 25 s of block requests |

What the trace showed:

- Only 4% of visits started cold. Most cold pages came from visits that ran past their hint, and each then attracted other jobs.
- 8 to 9% of pages went to followers, because a saturated leader looks slow, although the followers were saturated too. Now a
  follower with a queue of its own takes over only from a leader that is 16 times slower, and 2% of pages go there. That rule was later removed: see
  [scaling.md](scaling.md#the-slowest-node).
- With the oldest interval first, late jobs stayed at the edge of the cache, and the same blocks were read from disk every 5 s. The last two changes
  were measured together. In the model below, the order alone changes little: 0.30, 0.16 and 0.09 before it.
- In those 25 s, pages read 810 MiB of blocks, rewrites 670, the store of recent writes 140, point reads 54 and snapshots 45. So the
  other work alone reads 0.10 bytes for each byte delivered.

Probing every interval for each query took 7.5% of a server's CPU with all data cached, so a node now makes at most 500 probes a second.

Four jobs that start over 12 s read 0.36 bytes for each byte delivered, against 0.73 with the earlier client on the same servers. They got 273,000 records a second
from each node against 254,000, and cold point reads had a p99 of 10.1 ms against 11.3. Those are single runs.

A page that waits for the disk gives up its scheduler worker. Pages read 98 KiB in an average disk request, and point reads 21 KiB. No readahead
beyond the page was added, because nine pages in ten are cached.

## Checkpoints and exports

A slow job takes scattered parts of what faster ones load, which divides its unread set. `BenchmarkSharedReads` in `internal/kvclient` runs the
real planner against FIFO caches, with starts spread over one pass and speeds that differ up to 4 times. Cells are the share of pages read from disk:

| Nodes; jobs; limit on intervals | Cache holds 3% | 10% | 30% |
| --- | --- | --- | --- |
| 600; 40; 4 for each node | | 0.52 | 0.27 |
| 60; 40; 32 for each node | 0.26 | 0.16 | 0.10 |
| 60; 4; 32 for each node | 0.60 | 0.58 | 0.49 |

The first guess of 4 intervals a node lost most of the sharing. At 32, a checkpoint of 600 nodes can take several megabytes, and the
documented loop stores one for each page. So the limit is also 256 intervals for each page between checkpoints: such a loop costs what it did.

An export writes a file for each sequence of consecutive pages, so its visits last 32 MiB, ignore the end of the cached range, and leave no gap
under 8 MiB. Reading older hints from the newest first made 44% of its visits shorter than that, until a visit started at the front of its cached range.

Shared passes put a node's whole scan rate on one partition, which the leader balancer took for a hot one. A partition now counts as hot only on a node
with twice the median node's rate.

## Concurrency

Programs may size arrays by `Page.Worker`, so the default keeps 8 handlers and varies only the readers.

| Option | Result |
| --- | --- |
| A fixed number for each node | Rejected on paper: it ignores the round trip, and holds 64 pages behind a slow handler |
| Add readers while throughput grows | Rejected on paper: on a saturated cluster each job gains at the others' cost, so all reach the limit |
| Little's law with the lowest observed latency | Rejected on paper: a job that joins a saturated cluster never observes it |
| The least of: twice the requests in flight; pages a second times (150 ms and two round trips); 3 for each node and 1 more for each 5 ms of round trip; 64 | Built |

On mock nodes that serve one page in 25 ms (`readers_test.go`):

| Nodes; jobs | Nodes busy | Requests in flight for each job |
| --- | --- | --- |
| 600; 40, with 8 workers | 32% | 8 |
| 600; 40 | 78% | 62 |
| 150; 10 | 94% | 64 |
| 4; 15 | 100% | 3.8 |
| 3; 1, with a round trip of 150 ms | 100% | 45 |

The `production` profile keeps 2 workers a job, because its paced variant is worse with the default. One short run each, in thousands of records per server CPU-second:

| Jobs | Default | 2 workers |
| --- | --- | --- |
| Unpaced | 520, with 1% stolen; 0.14 bytes read for each byte delivered | 435, with 6% stolen; 0.16 |
| Paced | 159, with 4% stolen | 220, with 0.3% stolen |

The probable cause is that a rate limit divides one second's records among the handlers, so 8 handlers get pages a quarter as large.
