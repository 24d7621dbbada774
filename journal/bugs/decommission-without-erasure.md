# `node decommission` succeeded with the values still on the disk

**Found by** an independent test of erasure.

| How it showed | Cause | Fix |
| --- | --- | --- |
| After 4 s of silence, the command exited 0, and `salvage` found 1,467 records | The controller counted a down node as empty, and recorded no difference | The node's record says that its erasure is pending until the node reports it. The command waits for that, and fails at its timeout |
| A restart after the last replica had left kept 57 of 100 values | The request for the final purge was only in memory | A reopened store counts as not purged. A leaving node without replicas clears its keyspace, which starts the purge |
| In a test of these fixes, a kill just after a removal left 346 of 3,000 values in the log | The kill undid the drop of that log, and its entries were then copied to a new file | A start drops the logs that have a tombstone |
| Seen while reading: a purge counted as done after 30 s, or if any record or read error remained | A timeout, and a cancellation | Both are gone |

A down node still becomes decommissioned, so that a dead one does not stay a member.

**Tests:** `TestLogOfARemovedReplicaIsDroppedAtTheStart`, `TestDecommissionOfADownNodeWaitsForItsErasure`, `TestRestartDoesNotCancelTheErasureOfADecommission`, `TestDecommissionOfADownNodeSaysThatItsRecordsRemain`.

**Cost:** the command fails for a dead node, after the cluster has stopped needing it. Its message names `node declare-lost`, the command for that case (`TestDecommissionOfADeadNodeNamesTheCommandThatEndsIt`).
