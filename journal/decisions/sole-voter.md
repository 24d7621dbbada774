# Evidence for a sole voter

> **Partly superseded** by [recovery-planner](recovery-planner.md). The rule holds, but `cluster recover` replaces `--trust-disk` and `partition recover` as the way out.

## Problem

After `partition recover`, the survivor is the only voter until repair. A copy of its disk from that time, restored after the
repair, passed the fence at once: "every other voter has answered" holds with no answer if there is none. It led a second
group beside the real one. Gets were stale with every node up, and an export had 58 of 100 records. The rules for an exclusion
and for a forced loss held vacuously too, and the rebuilt system partition had the same hole.

## Options

| Evidence | Outcome |
| --- | --- |
| The answer of its learner | The move can be rolled back while the learner is cut off, and another node promoted |
| The directory, read from the system partition | The directory is a hint, and may lack a promotion. The system partition may itself be the sole voter |
| The answers of every node in its directory | The later voters may have joined after the copy. A node that was cut off meanwhile then confirms the old state. It also needs all of 600 nodes up |
| A promotion that waits until every known node stores it | Sound, but one node that is down would then block the repair after a disaster |
| **Only the boot marker** | Chosen. It needs no message, and a clone has no marker, so two processes cannot both pass |

The cost is that a reboot between a recovery and its repair needs the operator, who is present then anyway. There are three
ways out: a newer descriptor from any node, `--trust-disk`, or a second `partition recover`, which now accepts a waiting sole voter.

A recovery starts its replica with an inactive fence, since the operator's request is the evidence. The request to rebuild the
system partition is stored and survives a crash, so a restored disk could hold it too. It therefore counts only in the process
that accepted it.

## Checks

`TestRestoredDiskOfASoleVoterServesNothingOutdated` fails without the rule, with the later voters up or down. Its first version
read through a client, and passed without the rule while they were up. It now also sends gets straight to the restored node.

The simulation had stopped its invariants at the loss of a majority, and never resumed them. The scenario "old disk of a sole
voter" restarts them after the repair, and they then report a replica outside its fence that lacks an acknowledged entry.
