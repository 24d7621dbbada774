# Losses, replacements and duplicate identities

> **Partly superseded** by [recovery-protocol](recovery-protocol.md). Forced and provisional losses are gone, and so is this rebuild of the system partition. Ordinary losses and incarnations remain.

## Problem

In the first release, "lost" was a grow-only set that any node could add to: on an operator's word, or on seeing an empty
directory at a member's address. It spread by gossip, evicted the node for good, and let restarted replicas skip that voter.

| Steps | Result |
| --- | --- |
| A rollout with a wrong `--data-dir` on 7 nodes | Each empty node was ready at once. 24 of 42 partitions could not be recovered |
| `declare-lost` of three nodes, through a cut-off one | The healthy majority set its data aside |
| `declare-lost` of the only current replica, as `cluster status` advised | 1,000 of 1,000 writes lost |
| Two suspended replicas resume after `partition recover` | Stale reads, and acknowledged writes lost |
| An original starts beside its running copy | Both took part in Raft, and writes were lost |

## Who decides a loss

| Option | Outcome |
| --- | --- |
| Only a commit of the system partition | Cannot release a system partition that waits for that very node. Kept for ordinary losses |
| `--force` is final on any node's word | A cut-off node evicts the majority again, with one more flag |
| `--force` releases fences at once, and is withdrawn if the node answers | A partition that resumed has reused log positions that the returning replica committed, so the two diverge |
| **`--force` is final once a majority of the system voters, fenced or not, cannot reach the node** | Chosen |

Two dead nodes of three leave no such majority, and `partition recover` must still work. So there is a third, provisional
kind. It stays on one node, releases no fence and evicts nobody. It can be withdrawn safely, because a recovery makes new
descriptors, which remove the old replicas whenever they return.

Every node is asked to reach the node, and Raft heartbeats count too, so a blocked port does not pass for a dead node.
The lost sets of the first release count as forced, since fences may have used them, but are no longer passed on.

## An empty directory at a member's address

The former member is marked as draining and replaced, and is active again when it reports. A new membership value would
have needed every reader to know it; draining already means "rebuild its replicas, then remove it" to both releases.
A returning directory replaces its successor by the same rule, but only once that is down, so two live nodes that advertise
one address do not alternate. The cost: an empty disk no longer releases a fence that waits for its former node.

## One process for an identity

Each opening of the data has an incarnation: the clock in milliseconds or the stored number plus one, and 20 random bits.
A peer saves the highest, and waits for the earlier connections to end, before it delivers a Raft message of it.

| Option | Outcome |
| --- | --- |
| A lease from the controller | Puts it on the data path, and its own quorum has the same problem |
| A stored counter alone | Two copies draw the same number, and every old disk is refused once |
| The later process always wins | A service manager restarts the loser, and the two alternate |
| **The later wins, but a starting process first asks its peers for a running one** | Chosen |

A refused process exits if the later one is connected. Otherwise it reopens with a higher number, as a fenced restart, so a
wrong clock costs one reopening. One test run showed that the loser could still give a client its own address, which the
client then kept for good. A node now overrides the directory only until that has recorded its address once.

## Replicas that return after a recovery

Two replicas that reach only each other cannot tell a recovered partition from a dead third node, beside which they must
serve. No rule separates the two without a lease on the data path. What can be known is that the process did not run.
After a start, or a gap of 2.5 s in its timer, it delivers no Raft message until its peers have answered, 250 ms after the first
answer of a running peer, or after 1.5 s. Every read and write needs such a message, so one gate covers them all.
With the other nodes answering 400 ms late, the pair served 461 and 509 requests without the gate, and none with it.

What remains: a pair that was cut off and kept running, or that returns while it reaches no informed node, serves until
its first contact with one. The runbook therefore says to power the nodes off first.

## A destroyed system partition

The node with the newest directory writes a one-voter replica from it, as at `cluster init`, and reopens its data to do so.
Creating the replica in a running node would have added a path to the replica lifecycle for a very rare event.

## Checks

| Search | States | Faults that it finds when planted |
| --- | --- | --- |
| `loss.Decide` and `loss.Set`: 4 nodes, each stopped or empty, current or old, on either side of a network fault; any request at any node | 86,250 | No quorum test; no probe; no test of the node's partitions |
| `identity.PeerProcess`: 3 processes, 6 connections, saves and crashes of the peer | 2,171 | No save; no wait for earlier connections |

The first treats the collection of evidence as one step. Faults within it, and replacements, are left to the simulation.
