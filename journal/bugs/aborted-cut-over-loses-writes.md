# A copy exited 0 without the writes that followed an aborted cut-over

**Found by** an independent test of the jobs. The destination stalled at `read-only on`, so the operator set `off`, took 1,000 writes, and set `on` again. The copy then exited 0 without any of them.
With two segments, one of which exited during the first attempt, both exited 0 and 535 were missing.

**Cause.** One round that found every partition read-only ended the copy, however long its release then took. Nothing related two segments to one read-only period.

**Fix.** After the release, the copy asks the source once more. Unless it is still read-only, with the version counters of the last round, the copy takes the lock again and goes on.
A finished lock holds a digest of those counters, so each segment also checks the ones that finished before it, and exits 3 if one is outdated.
The digest covers the whole segment: one for each lock would be invalid after a split of the destination.

**Tests.** `TestCopyThatStallsAcrossAnAbortedCutOverGetsTheLaterWrites` and `TestLastSegmentNoticesThatAnotherFinishedInAnAbortedCutOver`.

**Cost.** One more query of the source's partitions in a cut-over. A segment also queries the other partitions of both clusters.
