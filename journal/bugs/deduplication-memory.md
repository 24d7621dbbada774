# Deduplication tables outgrew `--memory`

**Found by** an independent test of memory: after 33,000 single puts and 255 splits, idle nodes with `--memory 256MiB` used over 700 MiB, also after a restart.

**Cause:** each split copied a table of up to 32,768 records, only a write evicted any, and a map never shrinks.

**Fix**

- The sides of a split share the table's memory. Chunks are stored at fixed multiples, so that a start shares them again.
- A leader without a write for 30 s proposes an entry that evicts as a write would. It raises the same floor, so an evicted request is refused,
  never applied again. It is proposed only from feature level 1, because an earlier release would ignore it and diverge.
- A table that has shrunk is rebuilt.
- The lists of recent writes, up to 256 KiB for each followed replica, had no bound for the node either. They now shrink as the replica count grows.

**Rejected:** delaying splits while the tables are large, because a node with a few hot partitions would never split one; and evicting at a
split, which would shorten the 30 s in which a retry gets its outcome.

**Tests:** `TestIdlePartitionsEvictTheirRequestsAndApplyNoneTwice`, `TestSplitsShareRequestRecordsUntilTheirEviction`, `TestSharedRequestRecordsBehaveLikeCopies`,
`TestEvictionIsProposedOnlyOnceEveryNodeCanApplyIt`, `TestRecentWritesOfAFullNodeStaySmall`.

**Cost:** one entry when a busy partition becomes idle. For 30 s after a start, a write searches up to 65 small maps instead of one.
Beyond 1/16 of a node's replica limit, a change scan falls back to searching the records sooner.

## Snapshots at feature level 0

**Found by** an independent test of the fix: with the level held at 0, a node that was rebuilt after 255 splits stayed at 707 MiB.

**Cause:** each snapshot got a table of its own, and below level 1 only a write evicts records.

**Fix:** snapshots and starts share full chunks through one table of weak pointers in the process. The replicated state is unchanged.

**Rejected:** evicting with a write whose condition fails. It would change the history and the last write time, and a read-only partition refuses it.

**Tests:** `TestSnapshotsShareRequestRecords`, `TestSharedChunkLastsOnlyWhileATableUsesIt`.

**Cost:** a snapshot's table is encoded and hashed once more, and writes search its small maps as after a start.
Below level 1, an idle partition still keeps the records of its own last writes, as in earlier releases.
