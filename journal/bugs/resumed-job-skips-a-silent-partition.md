# A resumed job did not check a finished partition that was silent at its start

**Found by** a search for discarded errors. It was not shown on real processes.

**Cause.** A resumed job compares its checkpoint with the partitions that answer within 2 s, and later with those that it uses. A partition that it had finished,
and that was silent then, was in neither group, so its restore went unnoticed.

**Fix.** The final check of a resumed job also covers the intervals that its start could not compare.

**Test.** `TestResumedJobChecksAFinishedPartitionThatWasSilentAtItsStart`.

**Cost.** Such a job needs those partitions at its end.
