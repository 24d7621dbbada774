# A write of a held key had an unknown outcome during a failover

- **Found by:** the [independent check](../decisions/promise-check.md). The put took its whole timeout.
- **Cause:** a partition does not record a refusal, so the attempt at the silent leader [could still apply](refusal-overtakes-a-hedged-write.md), and the client waited for it.
- **Fix:** the client repeats the request under its ID, with a condition that always fails in place of each held mutation. The partition records that, so a late attempt is a duplicate. If an attempt has applied, the client gets its result. No format changes.
- **Tests:** `TestWriteOfAHeldKeyHasAKnownOutcomeDuringAFailover`, `TestHeldRefusalYieldsToAnAttemptThatHasAppliedMeanwhile`.
- **Follow-up:** the repeated request of an atomic batch also evaluates the other conditions, and an independent test saw their failures beside the held ones. The client drops them (`TestHeldCommitListsNoFailedConditionDuringAFailover`).
- **Cost:** one more log entry, only beside an attempt without an answer.
- **Still open:** read-only mode and locks refuse that request too. A failing lock change would pass them, but its result can equal that of the first attempt, and it counts as a write of a read-only cluster.
