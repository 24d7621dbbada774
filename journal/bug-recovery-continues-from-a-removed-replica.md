# A recovery continued from a removed replica

- **Found by:** an independent test of recovery. A node was down while its replica moved away, and was the first to start after two others were destroyed. `partition recover` chose it, and the real voter later quarantined 100 of 200 records.
- **Cause:** the command demanded answers only from the members that the answering nodes knew of. Without a controller, their routes can be of any age.
- **Fix:** while the system partition has no leader, every node that is not lost must answer.
- **Test:** `TestRecoveryFromARemovedReplicaWaitsForTheNodeThatReplacedIt`.
- **Cost:** the operator must then start unrelated nodes too, or declare them lost.
- **Not covered:** a node that joined after every answering node had stopped is unknown to the command.
