# A candidate syncs before it asks for votes

## Problem

The simulation reported two leaders in one term, both the same replica. The library holds back a candidate's vote for itself
until its term is durable, but sends the requests at once. With a slow disk, the candidate won on the other two votes, sent an
entry, and lost power 23 ms after the election began. It restarted in the previous term. A voter that had missed the entry
granted the same term again, since it had voted for that replica. Two logs can then differ in an entry with one index and one
term, which Raft never repairs.

The fence hides this after a reboot without evidence, because the replica then spends the largest term among the answers. It does
not after a killed process, whose unsynced log is in its own memory, or with `--trust-disk`. That flag makes every power loss
such a start, and the case appeared in the first 200 seeds that selected its scenario.

## Options

| Fix | Outcome |
| --- | --- |
| Spend the answers' term after every start | The answers of a quorum do include one that has voted. But a late response to the first request could still count for a log that has since lost its unsynced end |
| Hold the responses until the candidate's own sync | The syncs stay parallel, but that late response counts too |
| **Hold the requests until the sync** | Chosen. It is the rule of the Raft paper. An election takes two syncs in a row instead of one |

The election timer restarts when the requests leave, so the timeout still has to cover only one sync.

## Checks

`group/testdata/candidate_sync` shows the order. The simulation now also requires that a replica which restarts on an intact
disk has every term in which it has led. That fails at the restart, without the second election. With the fix removed, 100 seeds
of crashes and slow disks still passed. A fault that crashes a candidate with a slow disk fails 12 of 12, and none of 60 with the fix.
