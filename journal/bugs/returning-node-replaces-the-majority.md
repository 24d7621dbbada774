# After a false `--trust-disk`, the returning node can replace the majority's writes

**Found by** an independent test of restored disks.

**Symptom.** The node with the [lost writes](false-trust-loses-writes.md) returns and wins an election. The other two quarantine their replicas and are rebuilt from it,
so the writes since the restore are only in their quarantine files. No recovery is recorded. The manual described only the opposite direction, and now has both.

**Cause.** Raft prefers the log with the higher last term, and the lost history can have it.

**Why some loss has no fix.** Both histories have acknowledged writes at the same indexes and versions, so one must go. Only the choice could change. Neither option was built.

| Option | Objection |
| --- | --- |
| Refuse a vote to a log that lacks the voter's committed entries | A vote request has only the last entry, so a longer log passes. The restored replica's fence also votes only for a log as new as the returning one, so no node could win unless that rule, which prevents losses after ordinary restores, were weakened |
| A contradicted replica accepts no snapshot until an operator chooses | It cannot tell whether it is in the minority, so the case that now repairs itself would need an operator too |

**Fixed for the flag** by [a term from the clock](false-trust-reuses-terms.md). It stays open for a node that is resumed with its memory, or whose clock is behind.

**Test.** `TestContradictedMajorityKeepsItsWrites` restores the boot marker too, expects the failure, and requires the quarantined copy.

**Fixed:** [a fork now stops](../decisions/undeclared-forks.md) until a recovery, and the test asserts that.
