# Writes beside a node that is killed and returns

## Problem

At 2,000 writes/s a node beside 40 unpaced jobs, killing one of three nodes and starting it 4 s later gave a worst node's p99 of 32 to 39 ms, against a target of 10.
A trace of one client showed that the return caused about 1,100 slow writes, and the death under 100. Most waited in the leader's outbound queue, behind the returning voter's log.

## Catch-up as bulk data

Only a learner's uncached entries were paced, by the link's limit and a sleep of 2 ms for each 32 KiB.

| Prototype | Worst node's p99, ms |
| --- | --- |
| None | 33; 39; 32 |
| A voter's log is paced too | 26; 25; 25 |
| The send window alone | 13.2; 11.4; 12.3 |
| Both | 14.2; 12.6; 7.9 |
| Both, and handshakes that yield | 9.7; 9.3; 9.9 |

So with 4 s of absence, pacing gained nothing clear beside the window. It is kept for longer absences: the [archive](log-archive.md) makes a catch-up up to 32 times as large, and Raft alone would put 4 MiB of each partition in the link's queue.
The gain of that step by itself was not measured again.

| Decision | Reason |
| --- | --- |
| Catch-up means over 64 KiB of *committed* entries | Raft does not tell its storage which follower it reads for. A follower at the end of the log never needs committed entries |
| At most 192 KiB unacknowledged for a node, instead of the sleep | Acknowledgements follow the follower's loop and disk, so its rounds stay short at any speed. The sleep limited a partition to 16 MB/s, and set no limit for a node |
| Full speed if a quorum waits, or if a write has been uncommitted for over a tick | The other follower can stall long before it is suspected. That read overtakes a pending one, which may be behind those of thousands of partitions |
| Full speed after 0.5 s in which the follower got under twice the new entries | Beside a bulk load that fills the link, a follower would otherwise fall behind until it needed a snapshot |

## The client's side

A throwaway patch printed the attempts of each slow write, with 64 clients on a shared machine. It shows causes, and no usable p99.

| Moment | Wait | Change |
| --- | --- | --- |
| The kill | A backoff of 5 ms or more before the second replica, and then a cycle | That attempt starts at once, and is not held |
| The kill | Each client probed the dead node through both survivors, with a TLS handshake each | A probe needs a second failure, or a redirect to the unreachable node |
| The return | The first writes to the node took up to 46 ms, behind the handshakes of all clients | Clients dial a lost node about once a second |
| The return | A partition's leadership came back as soon as that partition had caught up | The leader refuses the balancer until the node has been in contact for 2 s, and catches up with nothing |

In one run each, the return of the leaderships made about 180 redirected writes take over 10 ms before, and about 30 afterwards. The replay of the node's own log delayed no write that the trace showed, since the node leads nothing meanwhile.

## The kernel hides the crash

Writes to the killed leader failed only after up to 240 ms. The guess was a timeout of the client. But Linux frees a process's memory *before* it closes its sockets:

| Resident memory, MiB | 10 | 150 | 600 | 2,000 |
| --- | --- | --- | --- | --- |
| From SIGKILL to the end of a socket, ms | 4 | 33 | 106 | 528 |
| With huge pages | | | 5 | 19 |

At 2,000 writes/s, each 100 ms of that are 200 slow writes. So the garbage collector's headroom, which follows `--memory`, lengthens a failover: with `--memory 256MiB` those writes took about 50 ms.
Huge pages were not adopted, because they have [raised the p99](night-cost.md). A second process that watches the first was not built. Peers give a silent leader up after about 0.3 s in any case.

## Result

**The target is missed.** On a quiet host with 128 clients, `--memory 1GiB`, data on one disk and 15 s of measurement, the worst node's p99 was 20.0, 12.9 and 24.7 ms. About 1% of all writes were slow by a sync,
0.6 to 1% by a follower, and 0.6% outside the leader. The same scans without a fault, at a quarter of the writes, gave 10.4 to 11.2 ms.

## Which limit binds a repair

`BenchmarkMoves` moved 280 MB to one node over a link of 1 Gbit/s, beside 500 writes/s a node, alternately on a shared machine:

| Receiver's disk limit | Seconds | Limit |
| --- | --- | --- |
| 48 MiB/s and 8 times the log's rate | 4.7; 6.3; 5.1 | That one |
| None | 3.0; 2.8; 3.0 | The link |

The disk's limit stays. This disk is far faster than the limit, so the run cannot show what the limit protects: a volume that the provider caps near the link's rate, where a snapshot would queue ahead of every sync.
Four transfers at a time and the slowing of rows during a backlog were not reached. An [incremental snapshot](incremental-snapshots.md) is bound by the receiver's background worker.
