# Two moves to new nodes failed a healthy scan

**Found by** an independent test of [the rule that only a majority vouches](waiting-scan-misses-a-restore.md). A partition was unavailable at the start of a Python scan, and two of its voters later moved to nodes that had joined since.
The scan ended with `RecoveredError`, although no machine had rebooted.

**Cause.** The time that an added voter inherits only limited the uptime of its node. A voter on a node that started after the scan was therefore never a witness.

**Fix.** The inherited time may exceed the uptime, by a negative offset in `Member.uptime_bound`. The survey of the majority proves that the partition had lost nothing before the promotion, and the uptime only has to cover the time since then.
A reboot ends the inherited time, because the bound names the uptime's ID. Release 0.4.0 takes such a bound for one of an earlier uptime, and ignores it.

The uptime remains the limit in two cases: below feature level 3, where only the leader's time is known, and for the voter that a recovery creates.

**Rejected.** Replacing the incomplete history in Python at the partition's first answer. It helps neither HTTP and gRPC callers, nor a segment that starts after the moves.

**Tests.** `TestVoterOnANewNodeIsAWitnessOnlyIfAMajorityWas`, `TestVoterOnANewNodeIsNoWitnessAtFeatureLevel2`.

**Cost.** No further message or field.
