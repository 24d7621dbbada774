# A survivor that was a follower reuses the version of a lost write

**Found by** an independent test of [the fix for a leader](recovery-reuses-versions-for-the-uncommitted-log.md). A leader sent put A to one follower, and crashed before its own log had A.
It and the third node then acknowledged put B with version V, and were destroyed. After `partition recover` from the follower, A had version V, so a false `--if-version V` succeeded.

**Cause:** a leader replicates in parallel with its own write, so a follower's uncommitted entry can be the only copy.

**Why the survivor cannot decide.** Compare the usual history: the leader stores A and acknowledges it with version V, and both nodes are destroyed before the follower learns the commit index.
The follower has received the same messages in both histories, and every other record of the partition is lost. The same request, a put with a condition on V, must succeed in this history and fail in the other.

**Rejected:**

- Skipping versions before a follower's uncommitted entries turns the rare false success into a usual false failure: under load, a follower's last entries are nearly always acknowledged. Across terms it also [drops conditional writes](recovery-drops-a-successors-conditional-write.md).
- Dropping those entries loses acknowledged writes.
- A leader that synced before it sent would prevent this sequence, but every write would wait for two syncs in series.

Versions that include the term would tell A from B. That changes how every entry applies, and needs a new feature level. Not tried.

**Tests:** `TestRecoveryGivesAFollowersReplacedPutAnUnusedVersion` expects the failure. `TestRecoveryKeepsTheVersionOfAFollowersLastPut` is the other history.

**Fixed** by [version jumps](../decisions/version-jumps.md). The tests now assert it.
