# After a false `--trust-disk`, a lost move lets the lost history replace the later writes (open)

**Found by** a review of restored disks, and confirmed in virtual time.

**Symptom.** The lost writes include a move, whose target is down too while the restored node serves. Both nodes return. The writes since the restore are then absent, and the status lists no problem and no recovery.
If the moved partition is the right side of a lost split, `partition recover` keeps those writes on the left side only, and records only that side.

**Cause.** The two returning nodes are a quorum of the descriptor after the move, so they need no vote from the others, and the term from the clock decides nothing. Their higher epoch wins in the directory.

**Not tried.** That quorum serves before any operator acts, and cannot tell that another one has served meanwhile. A recovery of a partition that has a quorum could itself lose acknowledged writes.

**Test.** `TestDroppedWritesAfterALostMoveHaveARecordedRecovery` expects the failure. It blocks the links between the returning node and the other history, and so decides a race.
Without that, the two leaders alternately quarantine and rebuild the returning replica, which is a voter in both histories. In 17 of 120 such runs it then installed the other history's snapshot,
and the partition stopped. `partition recover` continued the lost history there too, and recorded it.
