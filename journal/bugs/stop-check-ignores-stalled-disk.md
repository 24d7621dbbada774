# `node ok-to-stop` counted a node whose disk was stalled

- **Found by:** an independent test of the runbooks. With one file system frozen for 4 s, the command permitted the stop of another node, which ended all writes.
- **Cause:** the check compared the last index of the log in memory, which a stalled disk does not hold back.
- **Fix:** a replica on a node that reports a stalled disk does not count as replicating, for the stop check and for `under_replicated`. A stall of under 1 s cannot be told from one that starts just after the check.
- **Second path:** an independent test of that fix froze the disk of an idle node, which was never noticed: its probe sync hung without being timed. A pending probe now counts like a pending sync of the log, so the stall shows within 12 s.
- **Tests:** `TestStopCheckDoesNotCountANodeWithAStalledDisk` and `TestStalledDiskOfAnIdleNodeIsReported`.
