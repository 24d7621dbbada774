# Replaced voters of the system partition acknowledged a setting that was lost

**Found by** a lead from an independent test of [the same gap in data partitions](only-the-survivor-knows-of-a-recovery.md).

**Symptom.** Three of seven nodes were cut off and replaced by a recovery of the system partition. The survivor was paused right after the command. The three returned and acknowledged `cluster set`. After the survivor had resumed, the setting had its old value.

**Cause.** The losses became final only at the survivor's next review, and until then no other node refused the three.

**Fix.** If the lost members are a quorum, in a cluster of five or more nodes, the command succeeds only once the survivor has made the losses final. It then declares them at every node that has answered.

**Test.** `TestReplacedSystemVotersLoseNoSettingIfTheSurvivorFailsRightAfterTheRecovery`. Without the fix it failed 3 of 4 runs.

**Cost.** That one command takes about 3 s longer if the lost nodes are silent. The next recovery used to wait for the same evidence.

**Limit.** The losses cannot be final before this recovery. If the survivor fails between the two steps, the command fails, and the replaced voters can still serve until the survivor returns or a further recovery succeeds.
