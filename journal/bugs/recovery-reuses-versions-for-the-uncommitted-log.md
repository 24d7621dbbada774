# A recovery gave uncommitted writes the versions of lost ones (partly open)

**Found by** an independent check of client histories. A leader was cut off with a put in its log. The other two nodes acknowledged another put of that key, and were destroyed.
After `partition recover`, the first put had the second one's version, so a false `--if-version` succeeded.

**Cause:** the survivor applied the uncommitted end of its log with the old counter, and skipped versions only afterwards.

**Fix:** a survivor skips 2^36 versions before the first uncommitted entry of a term that it led, if its log ends in that term. A follower's entries keep their versions.
No condition in those entries names a skipped version: the log stores the commit index with every later entry of the term ([not of a later term](recovery-drops-a-successors-conditional-write.md)). Other replicas get the result as a snapshot, so no entry applies differently on two of them.

**Still open:**

- A forced loss without a recovery reuses those versions. Every replica applies those entries, so the fix needs a new feature level. Not tried.
- The survivor applies a conditional put whose retry failed its condition at the lost majority. It has the same log if that majority committed and acknowledged the put, so dropping it would lose writes.
- [A follower survivor](follower-survivor-reuses-a-version.md) reuses the versions.
- So does a former leader that entered a later term and then restarted (`TestRecoveryGivesAnUnusedVersionAfterALaterTermAndARestart`). Its vote was the only record of its leadership, so it then looks like a follower. A fix needs a new field in the log. Not tried.
- So does a survivor that crashes during the command, after the log has stored the new commit index and before the store is flushed (`TestInterruptedRecoveryGivesAnUnusedVersion`). The restart applies those entries as committed ones.
  Storing the entry's ID beside the loss time is unsafe: if the crash precedes the commit and the other nodes return, one replica skips versions and the others do not. A fix must store it atomically with the commit index, in the log. Not tried.
- By reading, so does a leader for uncommitted entries of an earlier term than its last. Skipping there could drop a conditional write.

**Tests:** `TestRecoveryGivesALeadersUncommittedPutAnUnusedVersion`, which failed before, `TestRecoveryKeepsTheAcknowledgedConditionalPutsOfARestartedLeader` and `TestRecoveryKeepsTheVersionOfAFollowersLastPut`.
`TestForcedLossGivesALeadersUncommittedPutAnUnusedVersion` and `TestRecoveryAppliesNoPutWhoseRetryHasFailedItsCondition` expect the first two open failures.

**Cost:** the last acknowledged writes of a former leader or candidate that has restarted, or whose successor acknowledged them, can get higher versions, because it cannot tell them from replaced ones. A condition on the earlier version then fails.
If the command is interrupted between the commit and the replacement and the lost nodes then return, the survivor differs from them until a check rebuilds it. That was already so if they had replaced its entries.
`TestRecoveryKeepsTheVersionOfARestartedLeadersLastPut` and `TestSurvivorOfAnInterruptedRecoveryEqualsTheReturningReplicas` expect these two failures.

[Version jumps](../decisions/version-jumps.md) have replaced this fix, and closed the reuse of versions. The put that failed its condition remains.
