# A snapshot across a split

## Problem

A snapshot of the left side of a split replaces a replica that still has the whole span. The right side's records are deleted
with it, and come back by a snapshot of their own a second or more later. That is harmless for a replica that lagged. It is not
for one that had acknowledged the split: it was half of the quorum, so one copy of the right side remained.

One of 6,193 seeds lost a whole partition that way. The third voter was cut off, a follower had a transient read error just
before it applied the split, it took the left side from the leader, and the leader's disk was restored 0.7 s later. The status
then called the cluster healthy, because the descriptor from before the split stood for the missing side and had the left side's leader.

## Options

| Option | Outcome |
| --- | --- |
| Send the right side first | The left side then has one copy |
| Install both sides atomically | Closes the window, but needs several transfers at once, for any number of nested splits, from several leaders |
| Refuse until the right side has had a leader | The right side may need this very node for its first election |
| Refuse whenever the log has unapplied entries | A replica that only lagged would then keep a partition down while another node is dead |
| Read the log for a split entry | An entry in the log may never have been committed |
| **The snapshot names the index and term of its splits** | Chosen. A recipient that has such an entry knows that it is committed, applies it, and refuses the snapshot meanwhile. No log read is needed |

A damaged replica cannot apply anything, but the error may be transient. It refuses until it is reopened, 20 s later, and takes
the snapshot if it fails again. Its copy then really is lost, and its data is set aside.

The list is metadata of its own, which release 195fd36 ignores and does not pass on. A missing entry only means the earlier behaviour,
so it needs no feature level. It first kept only 16 splits, which left the fault for a replica that slept through 17. An entry takes about 10 bytes and stands for
a whole partition, so that limit saved nothing.

## A removal across a split

A replica that is removed from the left side deleted its whole span too. No simulated seed had shown it, but a directed test lost
acknowledged keys on its first run (`TestReplicaThatIsRemovedBeforeItAppliesASplitKeepsTheRightSide`):

1. The third voter lags. A follower acknowledges the split, and is cut off before it learns of the commit.
2. The third voter gets the left side by a snapshot, and not yet the right side.
3. The left side moves from the follower to a fourth node, and the leader is lost.
4. The follower learns of its removal, and deletes the last copy of the right side.

It could learn of it in three ways, and each lost the keys: a peer's notice, the directory, or a message for a newer replica on its node.

| Option | Outcome |
| --- | --- |
| The leader ends no move until the old replica has applied the split | The move that repairs a dead node would never end |
| Set the data aside | Only an operator could bring it back, and every lagging replica would leave a copy |
| Put the splits in the descriptor | Grows the directory, and replicas of 195fd36 would compute other descriptors |
| **The removal notice names the splits, as a snapshot does** | Chosen. The recipient applies such an entry, and then deletes only the left side |

The other two ways name no splits. A replica with unapplied entries therefore asks for a notice, unless the newer descriptor has its own
bounds. Once it has seen that descriptor it takes no part in Raft. The cost: it keeps its span, and refuses snapshots that overlap it,
until one member of the left side answers. Release 195fd36 ignores the field, and its own notices cause the earlier behaviour.

With the fix, 300 ordinary seeds passed, and 400 in which the administrators acted twice as often and moved each left side right after
its split. Of those 400, 58 deferred a removal, and 10 applied a split because of a notice.

`partition recover` is the only other path that replaces a replica. It deletes no records.

## Not covered

- A split that the sender applied or received under 195fd36, and so only during the upgrade.
- A left side that was recovered has no list. Its former replicas set their data aside, and do not apply the split.
