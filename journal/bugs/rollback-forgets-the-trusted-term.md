# A rollback after a false `--trust-disk` lets the returning node replace the later writes (open)

**Found by** a review of [the term from the clock](false-trust-reuses-terms.md), and confirmed on real processes.

**Symptom.** A restored node starts with the flag, and is rolled back to `195fd36` before its first election. It then serves with a second node. The third returns, wins, and a get returns the value from before the restore.

**Cause.** The trust outlasts the process, but `195fd36` ignores the stored time of the trusted start, and elects with the next term.

**Not tried.** Storing the raised term at the start would reach that release, but would depose a working leader at each trusted start.

**Test.** `TestWritesAfterAFalselyTrustedDiskSurviveARollback` expects the failure. Without the rollback, the same steps kept the write in 10 of 10 runs.
