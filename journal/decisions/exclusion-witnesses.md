# Witnesses that can always end an exclusion

## Problem

An exclusion lets a rebooted node serve without a silent peer, but keeps that peer out until enough witnesses store its end. In
`195fd36` that took half of them, or the third voter, and nothing kept those out of one zone. On real processes:

| Steps, with no disk lost | Outcome |
| --- | --- |
| Pause zone a for 8 s, kill zone b, resume zone a | 12 of 12 partitions stayed down on 6 nodes. Plain Raft serves |
| SIGTERM all five nodes, start two | Their common partitions stayed down. After SIGKILL they served |
| A node starts beside a long-dead peer, and loses power 2 s later | It waited: the delay began again with each process |
| A witness without replicas reboots, or goes silent | The exclusion was never renewed, because only events ran the code |

The rule that decides: **two intact replicas that reach each other serve, if no machine has rebooted and what is still down is one
zone or a minority of at most two nodes.** Availability after a reboot comes second.

## Options for the quorums

An end quorum must meet every proof quorum. So an outage leaves an end quorum exactly if it contains no proof quorum.

| Option | Outcome |
| --- | --- |
| Any three witnesses in two zones prove | The most that the rule allows. But of nine witnesses, six or seven would have to store an end, and `195fd36` would take another quorum from the same record, so it needs a feature level and a second rule until then |
| A stored threshold | The same feature level |
| A majority, and a choice of witnesses in which no outage holds one | No change of format. But it needs four witnesses, and five nodes with one dead have three |
| **The same, and all three of three** | Chosen. The record gets a fourth entry that no response matches, so `195fd36` also needs three of its "four" |

For 133 layouts and each of their outages, `TestEveryOutageLeavesAnEndQuorum` shows that this starts an exclusion whenever any choice
could. Three nodes start none, and neither do four whose two witnesses share another zone. Five nodes no longer serve after two of them
reboot together beside a dead one. A node's own zone is no outage for it; otherwise a cluster with one zone label could exclude nobody.

## The clean stop records nothing

A clean stop used to exclude every peer, so that a planned reboot survived the death of a peer during it. The obvious fix for "a stop is
worse than a kill" is to drop that exclusion when the marker matches. It loses writes:

1. A stops, and its disk is copied. B, C and D are cut off. A starts with its marker, and commits with X alone.
2. X dies, A is restored from the copy on a rebooted machine, and B, C and D return.

To B, C, D and the copy, this equals "A stopped and rebooted, and X died meanwhile". No protocol serves in both step 1 and that
history. The search finds the same loss as the defect "a start with the marker drops its exclusions".

| Option | Outcome |
| --- | --- |
| Keep the exclusion, unless the witnesses are stopping too | Fails for the first two nodes of a sequential stop |
| Each later stop revokes the earlier ones on the witnesses | A new exchange at every stop, and still worse than a kill if the others crash |
| **Record nothing** | Chosen. A node that dies during its peer's reboot now makes that peer wait, until `--trust-disk` |

A clean stop's exclusion in an older record is still ended by its quorum, since `195fd36` can rely on a copy of it.

## One plan, run periodically

`planExclusions` computes the exclusions from the present view, on each change and four times a second. That removed the isolation
timers, the minute for a sole witness and the clean stop. An exclusion has four states in memory; a stored state would go stale under a rollback.

| Choice | Reason |
| --- | --- |
| Witnesses are polled, but only while a peer is silent or an exclusion exists | Most have no heartbeat with the node. A poll replaces no stamp, so it costs no save, on `195fd36` too |
| A new witness must have responded within 1 s, and an old one fails after 2.5 s | With one threshold, a node that loses its network keeps only its own zone, just before that zone is power-cycled |
| A peer that this process has never heard is excluded after 0.5 s, or at once if the directory lists it as down | An exclusion that can always end is cheap |
| A node stores its stamp on whoever probes it | A learner without a replica has no peers, so its answers never counted, even with `--force` |

## Wrong guesses

| Guess | Found by | Fix |
| --- | --- | --- |
| With better witnesses, "one voter that was not excluded stores the end" is redundant | 4 of about 7,000 seeds: the witnesses were nodes on wrong directories, gone for ever, and each repair onto the returned node was rolled back | Restored. It needs no stored list: a voter counts if no exclusion in the record names it |
| Planning is cheap enough for every message | `BenchmarkPlanDuringZoneOutage`: 3 ms among 600 nodes on a loaded machine, and a node handles about 100 polls a second | A message that changes nothing is only answered |
| A draining node is a witness like any other | A seed in which the drain ended 0.26 s before the other witness died | The set must also hold for the cluster after the drain |
| A simulated pause is a pause | 3 of 6,193 seeds: timers run on in it, so after 10 s the node saw a stalled disk | The scenario isolates nodes for long outages |
| An exclusion that ends in time lets the partition serve within 5 s | A seed with over 140 partitions, each of which needed a snapshot after 23 s of isolation, because that run kept 256 KiB of log. They arrived at 30 a second | First a longer timeout, which was wrong: a freed transfer stayed idle until the next tick. It now starts the next one, and 160 small snapshots take 0.7 s of virtual time instead of 4.1 s |
| Every awaited node can be declared lost | A seed in which all machines lost power just after a node had joined and become a learner of the system partition. No saved directory listed it | `--force` also accepts a member of that partition |
| A node that is no longer a peer needs no exclusion | 1 of 19,572 seeds: after a power loss the store held the descriptor from before a move, for 2 ms, and the evidence was discarded | Excluded nodes count as peers while any replica is fenced or stopped. That is checked at each tick: by events, 3 of 663 seeds left a node without replicas "isolated" |
| Passing a service check shows that a restarted node is back | 2 of 100 seeds rebooted the next node before the first had opened its files | The scenario waits for the node's fences |

## What still waits

A witness that has rebooted cannot end an exclusion: it looks like a clone whose original could still prove it. A larger cluster
renews the exclusion, within its own zone if need be. In one of up to six nodes, the reboot of one witness and the loss of the others
keep a returned voter out. `--trust-disk` counts such a witness. That is unsafe only if the witness is a clone, and an earlier copy of the
trusted disk is started later.

The simulation meets this in about 1 of 4,000 seeds. Ending an exclusion as soon as a witness disconnects would cover the cases in which the
failures are apart, but not simultaneous ones. On four or five nodes, it would also end it at every restart of another process, and so make
a more common sequence wait. It was not built.

## Tests of the tests

| Removed | Fails |
| --- | --- |
| All of this, with the new tests on the earlier code | 4 of the 5 tests on processes, the fifth being the zone's reboot that had to keep working; 16 of 60 seeds of the four scenarios. With it, 0 of 750 |
| The periodic plan, with the earlier code; a renewal when more witnesses respond | 9 of 40 and 4 of 40 seeds of the two scenarios for witnesses. With them, 0 of 120 |
| The log position in `restart`; the unsealed state | A unit test each, and the search |
| "An unproven exclusion is not renewed"; "an excluded voter ends nothing" | A unit test each |
| The fourth entry; the check of outages; the sole voter's rule | The search |

Of 23 conditions of the package that were removed in turn, 7 first survived the unit tests. One was implied by another and is gone, and the rest have tests.
