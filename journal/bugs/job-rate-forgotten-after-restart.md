# A restart of the nodes forgot `job set-rate`

**Found by** an independent test of job control. After `job set-rate ID 200` and a rolling restart, a new segment ran at its share of the original 8,000 records a second.

**Cause.** Only a node's memory knew that an operator had set the rate. The running processes reported the rate, but not where it came from.

**Fix.** Each set rate has a version, which the processes repeat in their reports. A node adopts a rate whose version is above its own, and gives a new command a higher one.

**Tests.** `TestSetRateBindsASegmentThatStartsAfterARestartOfEveryNode` and `TestLatestRateWinsAfterARestart`.

**Cost.** One field in each report and reply.

**A wrong lead.** About one run in ten of the original case still lists 1,050 records for one second. An earlier first report of the new segment did not change that, and was undone.
The cause is a page that the first segment read before `set-rate`, and delivers only after it has paid for it at the lower rate. A single segment, sampled each second, showed
0 for ten seconds, 546 once, and then 50, which is its share.
