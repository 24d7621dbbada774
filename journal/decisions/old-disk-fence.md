# Restarting on a disk that may be old

> **Partly superseded** by [restart-protocol](restart-protocol.md). Its rule remains as the last resort, without this treatment of lost voters.

## Problem

A node that restarts from a restored or rolled-back disk looks exactly like one that restarts
normally. Raft assumes that a voter never forgets a vote or an acknowledged entry. With a forgotten
entry, the restored replica and a lagging one form a majority that lacks an acknowledged write.
etcd's Raft library also panics when a heartbeat's commit index is past the end of the shortened log.

## Options

| Option | Why not |
| --- | --- |
| A clean-shutdown marker | A copy of a cleanly stopped disk carries the marker too |
| Peers remember each node's boot count | A disk copied while the node ran has the current count. The only peer that saw the later writes may be unreachable |
| A new replica ID and a snapshot after every restart | Copies 20 GB for a reboot, and a whole-cluster restart has no quorum to admit anyone |
| Trust any leader that contacts the replica | That leader may have been deposed with the very vote that the disk forgot |
| **Ask every other voter** | Chosen |

## The rule

Whatever a replica promised, it promised to another voter of its partition. So it drops all Raft
messages until every other voter that is not lost has answered a probe. It then moves to the largest
term among the answers with its vote spent, and takes the most up-to-date answer as its floor. Below
the floor it does not campaign, and votes only for a candidate at or above the floor.

I first wrote two rules, "caught up from a leader that the other voters confirm" and "compared with
every voter". With three voters the first is a special case of the second. With five voters the first
would let a replica back in while one voter is down, but it has a hole: the silent voter may be a
candidate that holds the forgotten vote. The other three voters are a quorum anyway, so one rule stayed.

Details that each closed a hole:

- Answers carry the descriptor. An old disk may name voters that have all been replaced, and "I have no
  such replica" is not an answer.
- The right side of a replayed split starts fenced too, unless the split entered the log after the
  probes were answered. An ordinary split is therefore not delayed.
- Raft never lowers a follower's match index within a term. A leader that sees a rejection at or below
  the match index steps down and campaigns. I considered a leadership transfer, but it has no target
  when the third voter is lost.
- A learner that a move adds is not fenced, or no repair could finish while a voter is down. The sender
  passes a read barrier after the transfer and confirms that the recipient is still a learner.

## What the fence made unnecessary

A replica that lost its state is now always safe, so there are no uninitialized replicas. A message
never creates a replica. A damaged replica is rebuilt under its own ID.

Tombstones seemed unnecessary too, and that was wrong: the simulation lost a write without them (see
`simulation.md`). A removed replica leaves a tombstone with its ID, and a snapshot for that ID is refused.

## A lost voter may have been the only witness

Of the old voters {1, 2, 3}, node 2 is cut off and replaced by 4. Later 1 is lost and replaced by 5, and the
partition is healthy again. Then 3 starts on a disk from before all this, and reaches 2. It skips 1, and
2 confirms the old descriptor. `TestOldDiskAndOutdatedReplicaDoNotReviveOldVoters` then read a stale value.

This lies inside the promise, because only one disk is bad at a time. It also needed no lasting network
fault. The news of the loss could simply arrive before the new descriptor, in three ways:

- Gossip carried lost nodes and no directory.
- A directory update made its losses durable at once, and its routes up to 1.5 s later.
- The fence consulted the directory on a timer, and not before it accepted its answers.

| Option | Outcome |
| --- | --- |
| Never skip a lost voter | An empty disk and one restart would stop a partition for good |
| A read barrier on the system partition first | Puts the controller on the data path, and its own partition has the same problem |
| Store the informer's directory version with the loss, and wait for that version | After a crash of all nodes, perhaps no copy has that version, and the system partition cannot start |
| **A loss is accepted only with a directory as new as the informer's** | Chosen. A gossip response brings the missing changes, the directory is saved before the loss, and the fence reads it last |

It costs each node one directory save for each loss. What remains is an informer whose own directory
predates the move, such as node 2 after an operator has sent it `declare-lost`. Nodes 2 and 3 then have
the same evidence as in a cluster where no move happened, in which they must continue. No rule can
tell the two apart, so `docs/guarantees.md` states it as a limit.

## Availability that is not won back

When a second node restarts while the first is down, their shared partitions wait for the first node or
for `node declare-lost`. Demoting a voter that stays down would release them, because the two remaining
voters could then vouch for each other. It would also make the partition depend on both of them. A node
that was only cut off could no longer form a majority with either, and the permanent loss of one of
the two would need `partition recover` even after the third had returned. Replacing the replica after
`dead-after` has the same benefit without that cost, so there is no demotion.
