# Segments overwrote a destination that another segment refused

**Found by** an independent test of the jobs. After a cut-over and 100 writes of one tag, last night's copy ran in four segments without `--overwrite`. One exited 2, and the others replaced 1,505 of 2,000 records.

**Cause.** A segment checked only its own locks. Separately, `--dry-run` left out the check of the source's locks.

**Fix.** A new segment applies the same checks to every interval that no copy holds. A refusal counts only if that lock is still unchanged afterwards, since another segment may have started to write there.

**Tests.** `TestEverySegmentRefusesADestinationThatOthersHaveWritten` and `TestDryRunReportsACopyInTheOtherDirection`.

**Cost.** Without `--overwrite`, each new segment queries every partition of both clusters, and so needs them all at its start.
