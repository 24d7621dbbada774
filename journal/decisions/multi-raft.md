# Many Raft groups on a small node

## Problem

A node has one or two cores and 60 or more replicas. One unbatched write with its own sync and RPC took
41–74% of a core at 1,500 writes/s before any Raft work, so syncs, messages and wakeups decide how much
CPU is left for scans.

## Decisions

**One event loop for all groups**, with one more goroutine that syncs the log. A goroutine for each group
needs a wakeup for each message and a second mechanism to batch across groups. The loop batches for free:
a round takes all queued events, advances each affected group once, and then writes once to each peer and
each client connection. It also applies entries, although a stalled store then stops the heartbeats. That
is intended: peers replace such a leader. The cost is that Raft and apply use at most one core. Entries that can wait for a
file later moved to workers: see [pure-group.md](pure-group.md).

**Followers never tick.** Liveness is tracked per node: anything received counts, and an idle link gets an
empty frame every 300 ms. A closed connection or 1.5 s of silence makes each affected follower forget its
leader, and the first live voter campaigns at once. Leaders tick Raft only for a follower that has stalled,
and every 10 s as a bound on lost notices. Timers count the loop's ticks, so a node that was paused does
not suspect all its peers when it resumes.

**Appends that only carry a commit index are held** until the next append replaces them, a read needs
them, or the tick. A write then costs each follower one append and one acknowledgement, not two of each.

**Snapshots bypass Raft.** The applied state is committed, so any replica may send it, and the recipient
replaces its group with a new one. One path then serves a new learner, a lagging follower, a replica that
missed a split and a damaged replica. With Raft's own snapshots only a leader can send, and a partition with
one intact replica has none.

**A move lives in the descriptor**, and the leader drives it. With the steps in the controller, each loss of
the controller needed its own recovery. Now any leader reads the stage from the descriptor and continues, or
rolls back after 5 s of silence from the new node.

**Partition IDs from splits are random** 53-bit numbers. A counter in the system partition would stop splits
while that is down, and a counter on the node can be rolled back with its disk. Among 50,000 partitions the
chance of any collision is about 1 in 7 million.

**Deduplication is ordered by the client's issue time.** I first planned to use the partition's version
counter, which needs no clock, but a client that writes rarely to each of 50,000 partitions would then need
two round trips for most writes. The time is only a label: a request at or below the eviction floor is
refused whatever the clocks say, and the refusal tells a client with a wrong clock what to use.
