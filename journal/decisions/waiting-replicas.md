# Ending the wait of a fenced replica

> **Partly superseded** by [recovery-planner](recovery-planner.md). `cluster recover` replaces `--trust-disk` and forced losses.

## A wait must name a node

`ListAwaitedNodes` tried to name only the members that a rule needed, and in some states that was nobody: a voter had answered
once and died, or every silent member was already declared lost. The list now falls back to every member whose answer does not
count. That cannot be empty, since the rule for all voters would otherwise hold. A replica that has its answers names the
members that it must catch up with, and a sole voter names itself. The simulation checks the list at each round of probes.

Live and already lost nodes can now be in the list, so the status advises `--force` only for those that are down and not yet forced.

## Vacated spans

A node that missed a split gets the left side by a snapshot, and later the right side, which inherits the evidence of the
replica that gave up the span. That was only in memory, so after a restart between the two the right side waited for every voter.

| Place for the record | Outcome |
| --- | --- |
| The partition's metadata in the store | Atomic with the snapshot, but the next snapshot replaces it, and release 195fd36 rejects a tombstone with other metadata |
| The right side's Raft log | Its partition ID is not known yet |
| None: inherit from the left side's log at a start | Unsafe. After a restore, the left side can be complete again while the right side has forgotten its votes |
| **A small file, written before the store changes** | Chosen. An entry that is too early is harmless, because a replica with a log uses that instead |

An orphaned log may only be dropped after the entries that its replica could inherit are durably gone. Release 195fd36 would not do
that, so the file waits for feature level 1.

## Trusting a disk

`--trust-disk` closes every gap for which there is no contrary evidence, earlier ones included: the usual case is a node that has
rebooted, waits, and is then restarted with the flag. A marker that the disk does not reach counts as evidence, like a peer's
stamp, although the operator has said otherwise. Both are stored, since the marker matches again at the next start.

The status must offer the flag only where it helps. Each replica therefore evaluates the real rules on the evidence that a
trusted start would have. A check of the sequence alone would miss a node that has passed its fence, and excludes a live voter
because its witnesses have rebooted.

In the simulation's first runs, 5 of 150 seeds restarted too few nodes, because the scenario had acted on the first status after
the power loss. With a status in which every survivor is up, none of 200 did.

Seeds with flipped bits do not use the flag. A flip in the last synced batch looks like a torn write, and only the marker
or the other voters can reveal it.

## A right side without a log

The evidence of a split's right side reached the disk only with its log. In one of 22,927 seeds the log's sync failed, the store was
flushed with the split, and the right side then waited for a dead node. The node now also puts the inherited sequence into that
partition's metadata, and uses it only if there is no log. A replica without a log has acknowledged nothing. The metadata
follows the split in a commit of its own, so a flush exactly between the two still leaves the wait.
