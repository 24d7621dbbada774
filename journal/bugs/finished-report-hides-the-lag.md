# A finished process hid the lag of its successor

**Found by** an independent test of the change that keeps a late report from reviving a finished job.

**Symptom.** A segmented `copy --follow` that started within 5 s of an earlier copy with the same job ID showed a lag of 0, or none, for as long as it ran. Its progress stayed 1.

**Cause.** The report of a finished process counted as the newest of all processes, and not only of its own. The node kept it for as long as any segment reported.

**Fix.** Reports of different processes are ordered by age. A finished process with a successor adds no progress, and expires like a silent one.

**Tests.** `TestFinishedProcessDoesNotHideItsSuccessor`, `TestFinishedProcessDoesNotStandInForAKilledSuccessor`.

**Cost.** None.

**Limit.** Nothing tells two runs with one job ID apart, so a segment that is never started again counts as finished.
