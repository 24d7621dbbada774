# A recovery continued from a removed replica beside a follower of an unknown right side

**Found by** a review of [the check for unlisted followers](recovery-misses-an-unlisted-follower.md), and reproduced in virtual time.

**Symptom.** The partition had split while the survivor was down. An unlisted node in `--endpoints` followed only the right side. `partition recover` rebuilt the whole interval from the removed replica, and did not refuse.

**Cause.** The check asked that node only for the partition IDs that were being recovered.

**Fix.** It also asks for each replica whose partition the directory lacks.

**Test.** `TestRecoveryRefusesBesideAnUnlistedFollowerOfAnUnknownRightSide`. Without the fix it failed 3 of 3 runs.

**Cost.** One more concurrent request for each such replica, only beside an unlisted node.
