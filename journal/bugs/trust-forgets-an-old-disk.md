# `--trust-disk` forgot evidence of an old disk

**Found by** reading, in an independent test of restarts, and then shown by unit tests.

| How it showed | Cause | Fix |
| --- | --- | --- |
| A start found that its boot marker contradicted the disk, and crashed or failed to save. The next start trusted that disk | The marker was cleared before the lineage record held the evidence | The marker keeps a revision that matches no record until a save succeeds |
| A fork that `195fd36` had recorded did not override the flag after an upgrade | That release stores forks and reboots in one field | A reboot sets the field to the successor of the previous stamp, so a larger value counts as a fork |

**Tests.** `TestMarkerContradictsAnOldDiskUntilItsRecordIsSaved`, `TestTrustKeepsAForkThatTheLastReleaseRecorded`.

**Cost.** None.

**Limit.** A further reboot under `195fd36` overwrites the field, so its record no longer shows the fork. That is one more
[false statement](false-trust-loses-writes.md) that no node can notice.
