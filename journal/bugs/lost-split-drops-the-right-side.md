# After a lost split, a recovery dropped the later writes of the right side without a record

**Found by** an independent test of restored disks.

**Symptom.** A false `--trust-disk` lost a split, and the other two nodes accepted writes. After the third had returned, `partition recover` kept those writes on the left side.
The right side continued from the returning node's older history, and the status listed no recovery for it.
If the leader's log had been truncated, the returning replica kept running, and its higher epoch won the left side too.

**Cause.** The command assumed that a log which has lost a split is a prefix of the history with the split. That holds after a forced loss only.
So the survivor gave up each right side that had another member, whose snapshots then replaced the records.

**Fix.** A replica reports the time of its last write. The command handles each right side that has a running replica, and no quorum without the nodes that lack the split:

| Case | Result |
| --- | --- |
| The replica is on a voter of the outdated log, and that log has the later write | The survivor rebuilds that side too, and the replica is quarantined. The same rule chooses the left side's survivor |
| Any other, also a node that reports no time | That side is recovered from its own replica. That comes first, so an interrupted command omits no record |

Clocks thus choose only between two histories that really differ, and a recovery is recorded either way.

**Tests.** `TestRecoveryAfterALostSplitKeepsTheWritesSinceTheRestore`, and those in `internal/server/lost_split_test.go`.

**Cost.** Two protocol fields. A right side that has only a learner left after a forced loss now gets a recorded recovery too.

**Still open.** [A loss before the recovery](recovery-prefers-the-contradicted-minority.md) selects the older history.
So does [a right side that has moved](lost-move-resumes-the-lost-history.md), without a record.
