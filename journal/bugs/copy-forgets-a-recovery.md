# A killed copy forgot a recovery

**Found by** an independent test of the jobs. A copy that was killed within one round trip of noticing a recovery of its destination exited 0 on its resume, without half of the keys.

**Cause.** The monitor forgot the recovery before the interval was added to the remaining ones, and a periodic save could fall between the two.

**Fix.** The [destination lock](../decisions/destination-lock.md) had already removed the cause: `tryLock` does both while no periodic save runs, and then saves.

**Test.** `TestResumedFollowingCopyRepeatsTheDeletionsThatARecoveryUndid` kills the copy after its first save that follows the recovery. The original cases are now exact.

**Cost.** None beyond the lock's.
