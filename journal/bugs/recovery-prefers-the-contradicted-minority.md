# A recovery can prefer the returning node's history (open)

**Found by** an independent test of restored disks.

**Symptom.** A false `--trust-disk` loses a split. The returning node is contradicted, and one of the other two is lost before the recovery. `partition recover` then continues
from the returning node, and drops the writes since the restore. The time that it prints is correct.
Both sides of the split then have a recorded recovery, and the other node quarantines those writes. [Without that loss](lost-split-drops-the-right-side.md), they are kept.

**Cause.** The command [continues from the newest contradicted replica](contradicted-split-stops-both-sides.md) if no running one can rebuild it. That assumes that the contradicted side has the later writes.

**Why it is open.** One history must go either way. One running and one contradicted replica look the same whichever node returned, so only their clocks or terms could choose.
A restored node with a slow clock would then lose the writes that the command keeps today. That change was rejected without being built.

**Test.** `TestRecoveryAfterALostSplitAndALossKeepsTheWritesSinceTheRestore` expects the failure.
