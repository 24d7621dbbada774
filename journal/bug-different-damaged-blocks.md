# Replicas with different damaged blocks did not repair each other (partly open)

**Found by** an independent test of disk faults. One disk was replaced, and the other two replicas each had one flipped bit, in different blocks.
The partition became unavailable, and `partition recover` refused. No answer was wrong.

**Cause:** a snapshot fails at its first damaged block. Another replica can [resume](long-moves.md) it, but the receiver kept only whole files, so nobody got past
a file that was damaged everywhere.

**Fix:** a sender ends its segment before the damaged block, and only then fails. Only a leader sends to a learner, so the damaged replicas must also take turns to lead:

| Attempt | Outcome |
| --- | --- |
| The early end alone | One run of two on processes: the same replica won every election |
| Also, a leader that reopens after damage does not campaign for 3 s | 42 of 60 runs in virtual time. Two replicas reopened 2 s apart, and each failed in a snapshot for the other before they had a quorum |
| Also, a reopened replica sends no snapshot for 40 s unless it leads (kept) | 160 of 160 |

Without the fix, neither of two runs on processes had recovered after 5 minutes.

**Still open:**

- A sender lists the keys of the part that it resumes, so it cannot pass its own damaged keys. A merged block is sent only once the next one begins, so adjacent blocks can fail too.
- Scans that keep reading the damage can take each leader out of service before it has sent a snapshot. That depends on timing, and has no test.
- Nothing is resumed below feature level 1, or for the system partition.

`salvage` of both survivors and an import into a new cluster restored all 15,000 records of that test.

**Tests:** `TestSendersWithDifferentDamagedValuesCompleteOneSnapshot`, `TestReplicasWithDifferentDamagedValuesRepairEachOther`.
`TestReplicasWithDifferentDamagedKeysRepairEachOther` expects the failure.

**Cost:** after a transient read error, the reopened replica leads up to 3 s later, and without a quorum repairs a peer up to 40 s later.
