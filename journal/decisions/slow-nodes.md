# One slow node

## A slow disk

With one node's syncs at 20 ms, the p99 of all puts was 43 ms and the status showed nothing, because a disk was slow only from 25 ms. With 200 ms, the leaderships moved after 6 s, and the p99 of the next 30 s was 600 ms.
As a follower, the same disk cost nothing. Raft applies only the entries that the local log has synced, so a leader waits for its own disk.

| Option | Verdict |
| --- | --- |
| Answer once two followers have synced | It would also hide stalls of under half a second. But a follower that has excluded the other asks only the leader when it restarts, so nobody may learn of a commit that the leader lacks ([restart rules](../../docs/restart-protocol.md)). The store could also pass the log. Not built |
| Lower the threshold of the mean of one second | 300 quick syncs outweigh 50 slow ones for 0.84 s, and three such seconds follow |
| **Compare each tick's syncs with the peers', and hand over after four** | Kept |

A third of the writes for half a second is 0.6% of 30 s, so the p99 is that of the other nodes. A shorter wait would move leaderships, and with them the readers' cache, for the stalls that healthy disks have.

**The first version flapped when all disks slowed to 12, 8 and 7 ms.** Peers announced only syncs of 10 ms at once, so the first node compared itself with reports that were up to 0.9 s old. A node now also announces a latency that has doubled to over 3.3 ms.

**It also named equal disks as slow,** in 2 of 177 simulation seeds whose syncs take 0 to 30 ms at random. An idle peer reports its last sync for 10 s, and that can be a quick one. The comparison now takes each peer's peak of the last 30 to 60 s.
So for that long after a stall of most disks, one slow disk is found only from 25 ms, and after 4 s.

## A slow network

The periodic dial-back already exchanges 9,000 bytes, and now reports how long that took. A slow exchange does not say whose link is slow, or that the node is not simply distant.
So it must be slow against that link's own best time, and a second peer then dials both ends. A node is slow only if both of its links are, and the link between the peers is not. That costs nothing while the network is well, and names no node when all are slow.
Judging by the leader's commit latency was rejected: a node without leaderships has no such evidence, so it would get them back every 30 s.

## A blocked port

A leader's own connections keep working, so it learned of a blocked port only from its probe every 2 s, and writes took up to 4.2 s. A period of 0.7 s gave 2.9 s, at three times the idle connections.
The client knows first. Its second attempt now names the silent node, the follower passes that on, and the leader probes at once.
That alone still failed sometimes, because the notice travelled on a connection that the block had silenced. So a node also probes when a peer has been silent for 0.6 s.

About 3 in 100 runs of the test still took 3 s. The blocked leader had won another term, which made the client forget its silence and wait a whole hedge delay again. The client now keeps that.
The longest of 2,923 later attempts took under 2.95 s. A dial timeout of 1.25 s had not helped.

## Overloaded nodes reported a blocked port

That was seen once, and did not recur in the overload benchmark. A dial-back counted any timeout as a blocked port, also one after the kernel had accepted the connection. A process that is starved for 1.5 s, at either end, gives exactly that,
and `TestLateHandshakesOfABusyNodeAreNoBlockedPort` shows it with a late `Accept`. Such a timeout now counts only if neither node is busy.

## Unknown outcomes

**With syncs of 700 ms on every node,** a write reached the commit timeout of 5 s. I first lengthened that timeout by the syncs of an election, which was not enough. The elections were the cause:
one sync of two nodes took a second, they counted as stalled, and handed over to the equally slow third. A stalled node now waits for four of the candidate's syncs.

**With clocks a minute apart,** a new leader refused the ID of a write that the failed one had left unanswered, as too far in the future. The client cannot take a new ID, because both could apply.

| Option | Verdict |
| --- | --- |
| Accept any such ID | One wrong clock would raise the eviction floor, and expire the requests of all clients |
| Repeat it with the partition's time | A late copy of the first attempt applied again once that record was evicted |
| Repeat it unchanged until the leader's clock catches up | Covers only a skew below the timeout |
| **Accept it if it matches the clock of the replica that did not answer** | Kept. The entry gets the time that it would have had under that leader, so the state machine is unchanged |
