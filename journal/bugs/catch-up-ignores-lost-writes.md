# An export exited 0 although the cluster had lost writes that its catch-up needed

**Found by** two independent tests of backups.

**Symptom.** After a `partition recover` between the pass and the catch-up, the resumed export exited 0 with 779 keys missing and 1,450 stale.
After a restore of every disk during the catch-up, it exited 0 and deleted the files that held 300 of the lost writes.

**Cause.** The catch-up ignored recoveries on purpose, since they take nothing from the pass's files. It also stored nothing of what it had seen, so a resume
compared the cluster only with the pass.

**Fix.** The catch-up is monitored as the pass is, and keeps its watermarks in its checkpoints and its manifest. Every export checks its whole range
once more before it writes the manifest.

**Tests.** `TestRecoveryDuringACatchUpFailsTheExport`, `TestRestoreThatLosesOnlyWritesOfTheCatchUpFailsTheExport`.

**Cost.** One more request to each partition, all of which must answer at the end. A recovery now fails an export even if it had read that interval.
