# A quarantined file overwrote newer values under another name

**Found by** a review of the known limits.

**Cause.** `import` knew such a file only by its name. A renamed copy, or one on standard input, was ordinary text, which overwrites by default.

**Fix.** From feature level 3, each line has `"quarantined":true`, and `import` refuses such a line without `--if-absent` or `--overwrite`. The field survives `grep`, `split` and compression, unlike a header.
Below that level it is absent, because the eraser of 0.4.0 would take the lines for damage and erase them.

**Not fixable.** Without a replica's state, `salvage` cannot decide a logged write that depends on a version, a stored counter or a hold. The log has no outcomes. It names each such partition as a problem.

**Test.** `TestNodeThatReturnsAfterARecoveryReportsAndKeepsOnlyItsLostWrites`, `TestDeletedValueLeavesAQuarantinedReplicaWithinPurgeAfter`.

**Cost.** 19 bytes for each quarantined record. The `import` of 0.4.0 refuses these files.
