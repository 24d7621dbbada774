# Two restored disks lose writes without `--force` (open)

**Found by** a review of the documented limits, and then shown on a cluster in virtual time.

**Symptom.** Two nodes acknowledge a write while the third is down. Both are restored from earlier copies, and all three start. The key is absent, and no recovery is listed.

**Cause.** Every voter answers the fence, and none has the write. An intact third replica that has it would set the log that the others must reach.

**Why there is no fix.** No disk holds a trace of the write, and the three equal those after a power loss at the moment of the copies. Keeping it needs an acknowledgement from all three replicas, so one failed node would stop writes.
Refusing to serve would stop every cluster after a power loss.

**Test.** `TestTwoRestoredDisksLoseNoWrite` expects the failure.
