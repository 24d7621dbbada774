# A differing replica outlived `check-interval`

**Found by** an independent test that flipped bits in a Raft log, with valid checksums.

| How it showed | Cause | Fix |
| --- | --- | --- |
| Under rolling restarts, 15 of 30 differing replicas were found in 2.5 intervals | Each node cycled over its partitions with a cursor in memory, and a restart began at the lowest ID. A new leader or a failed check also skipped a cycle | The clock divides time into periods, whose phase follows from the partition's ID. The log records the last check that found all voters equal, and a leader checks whenever the current period has none. It repeats a failed check with a doubling delay, once no member lags |
| After a split during a check, 50 of 100 gets were wrong with no alarm | The quarantine named only the partition, which by then was the left side | It names the compared interval, and takes each replica in it out of service |

A cursor on disk would not follow a leadership. A deadline of one interval after the last check would keep all checks together for good after a long outage.

**Tests.** `TestRestartsDoNotPostponeTheBackgroundCheck`, `TestBackgroundCheckIsRepeatedForAReplicaThatWasDown`, `TestSplitDuringACheckQuarantinesBothSides`.

**Cost.** One more log entry for each check. A shorter interval makes the overdue checks run at once, one at a time on each node.

**Below feature level 1** no time is recorded, so a period that began during a change of leader had no check. A new leader there now checks after 1/256 of the interval,
which costs one comparison for each leadership that lasts so long. The test is `TestPeriodThatBeginsWithoutALeaderIsCheckedAtTheBaseFeatureLevel`.
