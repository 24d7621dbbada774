# A returned voter blocked the recovery of a lost split's right side

- **Found by:** an independent test of recovery. After a split, one voter of the right side moved away and back. All three voters were then restored from before the split. Half of the keys stayed unavailable, the status advised nothing, and `partition recover` said that the partition "needs no recovery".
- **Cause:** the command took a retained span as the only proof that a voter has no replica. The returned voter has a new replica ID, so it deleted the span of its old one, and reported nothing.
- **Fix:** a node also reports each partition that gives it a voter, and in whose interval it stores or receives no replica (`StatusReport.absent_replicas`). Silence is still no proof: a node that is down, runs an earlier release or has a damaged replica blocks the recovery.
- **Tests:** `TestRightSideOfALostSplitIsRecoveredAfterAVoterHasLeftAndReturned`, `TestReplicaIsAbsentOnlyIfNoStoredReplicaOverlapsIt`.
- **Cost:** one descriptor in a node's status for each replica that it awaits.
