# A system survivor of release 195fd36 that missed joins blocks every recovery

**Found by** an independent test of [the fix for missed joins](survivor-that-missed-joins-blocks-recovery.md).

**Symptom.** During an upgrade, node 3 runs 195fd36 and is down while nodes 4 to 6 join. All other system voters are then destroyed. `partition recover 1` fails with "node 4 does not exist", and the data partitions are refused until it succeeds.
This is a regression of [the refusal of provisional losses](only-the-survivor-knows-of-a-recovery.md): d1a686d recovers the data partitions.

**Cause.** The fix for missed joins runs in the survivor. A survivor of 195fd36 never learns of the nodes whose loss it must confirm, so the losses stay provisional.

**Fix.** Not tried.

**Remedy.** Restart the survivor with this release, then declare the losses and recover again.

**Test.** `TestRecoveryContinuesFromASystemSurvivorOfTheReleaseThatMissedJoins` expects the failure. With an upgraded survivor, its recovery succeeds.
