# A resumed `copy --follow` cut over with deleted keys

**Found by** an independent test of the jobs. After a recovery of its destination, a resumed `copy --follow` without `--delete` exited 0 with 300 deleted keys back.

**Cause.** The repair deleted only with `--delete`, and the follower's marks were already past the lost deletions.

**Fix.** The [destination lock](../decisions/destination-lock.md) had already removed the cause: a recovered interval returns to the pass, and the pass of a following copy always deletes.

**Test.** `TestResumedFollowingCopyRepeatsTheDeletionsThatARecoveryUndid`. The original case is now exact.

**Cost.** None beyond the lock's.
