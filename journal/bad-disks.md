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
