# A recovery can prefer the returning node's history (open)

**Found by** an independent test of restored disks.

**Symptom.** A false `--trust-disk` loses a split. The returning node is contradicted, and one of the other two is lost before the recovery. `partition recover` then continues
from the returning node, and drops the writes since the restore. The time that it prints is correct.
Without that loss, the left side keeps those writes, but the right side, of which only the returning node has a replica, does not. In some runs no node kept a copy of them,
so the survivor of an outdated log now quarantines its span if another node continues a part of it. On a full disk it only logs that it could not.

**Cause.** The command [continues from the newest contradicted replica](bug-contradicted-split-stops-both-sides.md) if no running one can rebuild it. That assumes that the contradicted side has the later writes.

**Not tried.** One history must go either way. To choose the later one, the command needs the last term of a contradicted replica, and a recovery of a running replica whose partition has no leader to report the outdated log.

**Test.** `TestRecoveryAfterALostSplitAndALossKeepsTheWritesSinceTheRestore` expects the failure. So does `TestRecoveryAfterALostSplitKeepsTheWritesSinceTheRestore`, for the right side, and it requires the copy.

A second independent test showed that the status lists no recovery for that right side, and once, that it stayed unavailable while `partition recover` refused it. Neither was tried.
