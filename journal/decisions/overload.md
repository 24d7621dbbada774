# Refusing overload early

## The problem

Three nodes that sustained 2,500 puts/s of 8 KB were offered three times that, with a deadline of 2 s on each put. Between 20 and 244 a second succeeded, and 97% of the failures had an unknown outcome.
The client's batcher was a queue without a bound, so every write was sent just before its caller left. A request carried no deadline, and a leader put up to 4 MiB for each partition into the log, where nothing can be refused.

## The design

An excess write must wait where it can still be withdrawn, and must cost the servers little. [The architecture](../../docs/architecture.md#one-write) lists the four rules.
They replace the fixed window of 4 MiB, and the retry loop of each refused request.

## What was tried

Figures are the share of the capacity that succeeded at three times the capacity, in single runs of `BenchmarkWriteOverload` on a shared machine, with all nodes on one CPU and `--memory 256MiB`. The first two rows were prototypes with another load generator.

| Step | One client, 8 KB | 300 clients, 8 KB | 300 clients, 1 KB | Verdict |
| --- | --- | --- | --- | --- |
| Before | 0.06 | 0.08 | | |
| Prototype: send the newest batch first | 0.84 | | | 13% of the failures had an unknown outcome, and old calls starve |
| Prototype: refuse if the last batch took a quarter of the deadline | 0.81 | | | It cannot tell a failover from overload, and does nothing for many clients |
| Deadlines in requests, the commit window, refusals that return to the client's queue, and a prediction of that queue's wait | 0.93 | **0** | 0.73 | Each write reached a server about three times |
| The load shedder instead of the prediction; no hedge while the leader commits; a retry delay of 200 ms instead of 20 | | 0.82 | 0.92 | Kept |

**I guessed wrong that refusing is cheap enough.** With 300 clients, the servers answered 55,000 refusals a second and committed 300 writes. Each connection has a goroutine, and the event loop is one among them, so receiving starved the work that it was for.
Only the clients can end that. Their hedges made it worse: every write that took 250 ms was sent to a follower too. Postponing a hedge while other writes succeed
helped only clients with many writes, so a client now waits the whole second for a node that has recently been slow or refused.

These were rejected by reasoning:

| Option | Why not |
| --- | --- |
| Refuse in the client with a probability of 1 − 1.25 × successes / calls | After the overload, the old ratio keeps refusing for many windows. A limit on calls in progress ends with the queue |
| One limit for each node, not each partition | A partition without a quorum would stop the others of its node |
| An absolute deadline in the request | It compares two clocks |
| A limit from latency alone, without any failure | Distant or slow disks would look like overload. The shedder starts only after a call has failed |

Three faults appeared on virtual time, with links of 400 KB/s:

- **The commit window ratcheted up.** A partition in its smallest window took the queue of its neighbours on the link for its base latency, and aimed at three times that. The target is now at most an eighth of the timeout; with a quarter, one put in 250,000 still outlasted its deadline. Without any base latency, syncs of 200 ms would pin every window to 16 KiB.
- **One request was 0.7 s of work.** After a pause, the client sent all that waited in a request of 256 KiB, and a leader takes a request whole: 71 to 84% succeeded, and up to an eighth of the failures had an unknown outcome. Requests are now 16 KiB after a refusal, and grow while they are quick.
- **One pause failed many calls together,** and took the shedder's limit to 1: 78% succeeded. The limit now falls by at most a third in a quarter of the timeout.

## Results

The same benchmark and machine, with `--memory 1GiB` and phases of 4 s, one run each. The capacity is that of 500 callers, so larger batches can exceed it. Repeated runs differed by up to a factor of 2, because the store's cost varies as it fills.

| Limit | One Go client | 300 Go clients | gRPC | HTTP |
| --- | --- | --- | --- | --- |
| CPU, 1 KB | 1.86 | 1.37 | 1.74 | **0.01** |
| CPU, 8 KB | 1.35 | 0.91 | **0.53** | **0.52** |
| One hot partition, 8 KB | 1.19 | 1.14 | 0.86 | **0.57** |
| Disk, with `--memory 256MiB` and phases of 15 s | 0.92 | 0.92 | | |

Except for HTTP at 1 KB, under 1% of the failures had an unknown outcome. In a profile of gRPC at 8 KB, receiving and answering calls took about 45% of the CPU, and the event loop 8%. No server can refuse for free, and those callers have no shedder.
With HTTP at 1 KB, the probable cause is that each request in progress needs a connection, and the excess waits in the kernel's accept queue until its caller has left.
On virtual time, where only stores and links limit the rate, every interface reaches 0.85 to 1.0.

The client's part takes about 3% of a closed-loop writer's CPU time in a profile, and the leader's part does not show.

## Limits

A client of release 0.3.0 sends no deadline, and its own queue uses the deadline up. A server can only keep its own part short, and ask for 200 ms between attempts.
An HTTP caller that states no timeout is assumed to wait 2 s.
