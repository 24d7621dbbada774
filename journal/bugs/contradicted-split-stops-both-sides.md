# A false `--trust-disk` and a split stopped both sides for good

**Found by** an independent test of restored disks.

**Symptom.** Two nodes served on a falsely trusted disk, and split the partition. The third returned with a log of a higher term, and won the election.
The two [quarantined](replica-acknowledges-a-contradicting-leader.md) their left replicas, which were never rebuilt. The status waited for nodes that were up, and `partition recover` refused.

**Cause.** Only a snapshot ended a quarantine, and the returning node's has an older epoch and overlaps the right side. A change of the read-only mode raises the epoch too.
Quarantined replicas were in no report, so the command counted them as voters that can return.

**Fix.** Nodes report their contradicted replicas. The status lists a partition that has no quorum without them, and no running replica whose snapshot the newest would accept.
`partition recover` continues from that replica's applied state, which has the writes since the restore, as the right side does. Nothing new is automatic.
A replica that a recovery removes now quarantines its whole span: the right side's snapshot replaced the retained part without a copy.

**Tests.** `TestContradictedMajorityIsRecoveredAfterASplit`, `TestContradictedMajorityIsRecoveredAfterItsLeaderIsLost`.

**Cost.** Two protocol fields, and a larger quarantine file on a removed replica that missed a split. Entries that the survivor had not applied are dropped. They follow the time that the command prints.

**Still open.** [The majority can lose its writes](returning-node-replaces-the-majority.md), and [a split in both histories](split-in-both-histories.md) is not repaired.
