# What a node does when its disk fails

## Detecting a stall

The first plan was Pebble's `vfs.WithDiskHealthChecks`. Its source ruled it out:

- Files from `OpenReadWrite` get a threshold of 0, which disables the check. The Raft log opens its
  segments that way after a restart, and its sync is the operation that matters most.
- It measures wall time, so a process that is paused during a sync can report a stall on resuming.

`internal/diskmonitor` instead counts the pending operations by the tick in which they began, and
checks the counter of 10 s ago. Ticks stop while the process is paused. An operation costs two atomic
additions. The threshold is long on purpose: a node hands its leaderships over after 1 s by itself, and
a reopen fences every replica, which costs availability if another node is down.

## Reopen, set aside or exit

| Option | Problem |
| --- | --- |
| Exit on every fatal error | A corrupt store then needs an operator, or restarts forever |
| Start empty on every fatal error | One transient error on two nodes, such as a full disk, would destroy a quorum |
| Classify | Chosen: only a checksum failure, a missing part or a lost identity sets data aside. Anything else reopens with a bounded backoff, and then exits |

All state is under one directory, `v1`, so setting it aside is one atomic rename, and a crash cannot
leave an old identity beside an empty store. The layout's version is that name, which corruption
cannot change.

## A wrong guess

A node that had lost only its `store` directory was expected to behave like one with an old disk. It
did get snapshots, but for the second before them it had no replica that could be recovering, so
`/readyz` answered 200 and `cluster status` showed no problem. The test stopped another node in that
second, and the partitions waited for it. A joined identity beside an empty store or log now counts as
corruption.

## A real full disk

The simulated full disk only flips a flag, so three nodes were also run on small tmpfs mounts, filled
with random values of 1 MB until puts were refused, and then emptied with deletes. With 1,500 MB, puts
resumed within seconds. With 500 MB they never did: a 250 MB delta had to be rewritten whole before
any space was freed, and the reserve was 100 MB. Since rewrites commit one file at a time and drop
what newer deletions hide, the 500 MB case recovers too, after about 13 s.

## Missing and truncated files

Without its manifest marker, Pebble creates a new database and deletes every table; the block files were then
unreferenced, and went too. Any trace of earlier use now makes that corruption.

A manifest that has lost its last edit looks exactly like one whose append was interrupted.

| Option | Problem |
| --- | --- |
| Quarantine every unreferenced file | Each ordinary crash leaves some, with values that must be purged |
| Sync a second file after each edit | One more sync for each flush and compaction |
| Write the synced size to a file without syncing it | Chosen: any valid content is a lower bound. A flipped bit and a truncation are now detected at every offset |

A wrong guess: the test for an unsynced manifest edit passed without its fix. `pebble.Open` replays its empty log, and that flush happens
to write a new manifest before anything is deleted. Without that log file the loss occurs, so a start writes the manifest again itself.

## Salvage

An overlay file system and a read-only engine were both considered. A directory of symbolic links to the immutable files is less code, and
lets the real engine and state machine replay the log, with its conditions, duplicates and splits. Uncommitted entries are
applied too, because a follower's commit index lags the acknowledgements.

Without a manifest, salvage first took every table in the directory as current, and its test once exported outdated values. A copy of the directory at each
file operation of a flush or a compaction shows two causes:

- An interrupted flush has written its first table, with the applied indexes, and not the later one with the rows. Salvage then skipped those log entries.
- A compaction resets sequence numbers to 0. An obsolete table that a view still holds then looks newer than its successor.

| Option | Verdict |
| --- | --- |
| Ignore the last flush if the log covers it | Nothing tells which tables form one flush, and the second cause remains |
| A marker file for each unused table | The markers of one flush do not change atomically |
| **A list of the current tables** (kept) | One more sync for each flush or compaction. It also reveals a missing table |

The list is written before any commit is reported durable. Without it, salvage trusts no applied index, and orders records by their own versions.
