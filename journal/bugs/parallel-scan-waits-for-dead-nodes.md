# A parallel scan spent its timeout on dead nodes

**Found by** independent tests of scans, with two of six nodes paused or killed.

**Symptom.** `scan --workers 2` and `export` failed with "no progress for 30s" after reading 0 to 7% of the partitions that had a quorum.

**Cause.** A dead node stays the listed leader of its leaderless partitions, and its rank never rises, so the planner chose it again and again.
Each of those partitions cost 0.5 to 3 s, and a few dozen in a row reached the timeout.

**Fix.** The client remembers which nodes gave no connection or no answer. A reader postpones, without a request, each partition that lacks a quorum
by that knowledge, and tries those only after all others. Ranking dead nodes last would not have sufficed: they also lead partitions that have
a quorum, and live nodes lead some that have none.

**Test.** `TestScanReadsEveryAvailableIntervalBesideTwoFailedNodes`. On real processes, all four jobs read 100% of the available data.

**Cost.** A wrong guess changes only the order of the pages.

## Regression: a disconnection never expired

A review found that the client remembered a failed connection until its next request to that node, which a follower may never get. After one outage, every later
parallel scan postponed those partitions by 0.5 s. A scan now ignores the disconnections from more than `Timeout` before its start. `TestEarlierDisconnectionDelaysNoScan` shows it.
