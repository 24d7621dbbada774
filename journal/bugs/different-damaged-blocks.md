# Replicas with different damaged blocks did not repair each other

**Found by** an independent test of disk faults. One disk was replaced, and the other two replicas each had one flipped bit, in different blocks.
The partition became unavailable, and `partition recover` refused. No answer was wrong.

**Cause:** a snapshot fails at its first damaged block. Another replica can [resume](../decisions/long-moves.md) it, but the receiver kept only whole files, so nobody got past
a file that was damaged everywhere.

**Fix:** a sender ends its segment before the damaged block, and only then fails. Only a leader sends to a learner, so the damaged replicas must also take turns to lead:

| Attempt | Outcome |
| --- | --- |
| The early end alone | One run of two on processes: the same replica won every election |
| Also, a leader that reopens after damage does not campaign for 3 s | 42 of 60 runs in virtual time. Two replicas reopened 2 s apart, and each failed in a snapshot for the other before they had a quorum |
| Also, a reopened replica sends no snapshot for 40 s unless it leads (kept) | 160 of 160 |

Without the fix, neither of two runs on processes had recovered after 5 minutes.

A second test found that three idle replicas could fail in a fixed rotation, in which each recipient always got the same sender. If they reopened together, nobody sent at all.

| Attempt | Outcome |
| --- | --- |
| When a leader leaves service, its follower resumes the snapshot at once | No rotation, but mostly no repair: all three then reopened together |
| Also, a recipient waits 40 s after each of two failed transfers, and a leader reopens 5 s later | 5 of 6 on processes. Two successive leaders can fail together |
| Instead of the leader's delay, voters reopen 4 s apart, unless they fail again soon (kept) | 8 of 8 on processes, from 0 of 4 |

In virtual time, 70 of 72 runs over all orders of the damage had a repair within 3 minutes, without further reads.
With damage that nobody can repair, 42 of 42 runs returned to service; 35 did before, and 40 without the follower's step.

**Left open** by that fix:

- A sender lists the keys of the part that it resumes, so it cannot pass its own damaged keys. Nobody can send a merged block that spans two adjacent damaged ones.
- After a lost disk, reads of the damage can take each leader out of service before it has added the learner.
- A prefix expires after a third of `purge-after`, so that its values can be purged in time. At 30 s, that precedes the next leader's turn.
- A reopened replica has no alarm until its damage is read again. Keeping the alarm would also keep it after every transient error.
- Nothing is resumed for the system partition, or below feature level 1.

`salvage` of both survivors and an import into a new cluster restored all 15,000 records of the first test.

**Cost:** after a transient read error that no snapshot repairs, a replica reopens up to 8 s later, or 40 s after a failed transfer. It leads up to 3 s later, and without a quorum repairs a peer up to 40 s later.
An independent test damaged the same block on all three replicas: one read then stopped the partition for 78 to 84 s, against 18 to 22 s before.

**Replaced:** [patches](../decisions/block-patches.md) close those cases, and the delays are gone. The early end of a segment remains for feature level 1.
