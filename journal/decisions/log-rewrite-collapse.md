# Bulk writes collapsed because the Raft log rewrote itself

## Problem

A copy of a million records into a healthy three-node cluster slowed from 36,000 records/s to zero
at 49%, and failed after 30 s without progress. The last error said that a replica was installing a
snapshot, although no node had failed.

## Wrong guess

The machine was busy, and compactions yield to other work, so the first guess was a starved
compaction and a backlog in level 0. An import beside four busy processes reproduced the stall at 41%,
but goroutine dumps showed no compaction at all. All three event loops were in `raftlog.Reclaim`.

## Cause

`Reclaim` freed the oldest segment by rewriting the entries that pinned it, whenever those were at most
a quarter of the log. That is meant for a stuck group. But the node refreshed the durable applied
indexes only when `Reclaim` gave up. With twelve busy groups and stale indexes, one group's tail was
usually under a quarter, so the groups were rewritten in turn, each time with everything since the
stale index. The rewrites held the event loop, and pushed the entries that lagging followers needed
out of the retained window.

## Fix

`ReclaimApplied` never rewrites. The node calls it, refreshes the indexes, flushes, and only then calls
`Reclaim`. The same import then held 15,000 to 24,000 records/s to the end, where it had reached 49%
after 45 s.

## The same rewrite, on followers that lag

The memory benchmark later showed single allocations of 38 MB in `Reclaim`. Followers whose storage was
backlogged had committed 200 large entries and not applied them, so a flush did not help, and their tails
were rewritten again and again. A first fix, skipping `Reclaim` when that round's flush freed a segment,
changed nothing: a lagging group often frees none in one round. `Reclaim` now runs only after five rounds
in which the log's start has not moved. `MemoryUnderOverload/large-keys/grpc` with `--memory 256MiB`, three
alternating runs of 8 s:

| | Batches of 2 MB | Peak RSS, MiB |
| --- | --- | --- |
| Before | 263, 130, 276 | 220, 210, 261 |
| After | 391, 424, 391 | 199, 213, 203 |
