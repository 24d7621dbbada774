# A recovery dropped an acknowledged conditional write that the survivor had

**Found by** a review of [the skipping of versions](recovery-reuses-versions-for-the-uncommitted-log.md), which caused it, and shown with scripted Raft groups.
A leader acknowledged a put, and restarted without its commit index. Its successor, before it had committed an entry, sent it a put with a condition on that version, and acknowledged it.
After a recovery from the former leader, the first put had a higher version, so the second failed its condition and was lost.

**Cause:** the skipping assumed that a log which holds a condition has stored a commit index past the write that it names. That holds only within a term: a new leader proposes writes before it commits its predecessor's entries.

**Fix:** a survivor skips versions only if its log ends in the term that it led.

**Test:** `TestRecoveryKeepsAConditionalPutThatASuccessorHasAcknowledged`, which failed before.

**Cost:** a former leader that holds entries of a successor is treated as [a follower](follower-survivor-reuses-a-version.md).
