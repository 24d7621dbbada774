# Restarting on a disk that may be old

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
never creates a replica. A damaged replica is rebuilt under its own ID. Tombstones seemed unnecessary
too, until the simulation lost a write without them: see `simulation.md`.

## Availability that is not won back

When a second node restarts while the first is down, their shared partitions wait for the first node or
for `node declare-lost`. Demoting a voter that stays down would release them, because the two remaining
voters could then vouch for each other. It would also make the partition depend on both of them. A node
that was only cut off could no longer form a majority with either, and the permanent loss of one of
the two would need `partition recover` even after the third had returned. Replacing the replica after
`dead-after` has the same benefit without that cost, so there is no demotion.
