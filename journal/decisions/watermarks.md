# Noticing a rollback from the client

> **Partly superseded** by [one-check-for-lost-writes](one-check-for-lost-writes.md). No check compares version counters any more. A watermark still names its prefix.

## Problem

A job that spanned `partition recover`, or a restore of every disk, succeeded with records missing. A recovery changes the descriptor's
`recovery_epoch`. A restore leaves no record, and shows only as a version counter that has fallen.

## What a reply carries

| Choice | Reason |
| --- | --- |
| The partition's bounds, about 20 bytes | The client's route can predate a split, and the counters of the two halves are unrelated afterwards |
| For a write, the counter before the request | A run of 10,000 records would otherwise raise a restored counter past the value that the job has seen |
| For a page, the counter at the read barrier | Every lower version is in the page, and the view needs no further lock. The client raises its record of it to the page's highest version |
| The attempt's send time, added by the client | Concurrent replies arrive in any order. A counter is compared only with values that arrived before its request left |

To fetch the values without data, a new method would get "unavailable" from a node of the first release until the deadline, and an empty page
would wait in the queue of scans. A get without keys passes only the read barrier, and an old node refuses it at once.

## Bounded checkpoints

One entry for each of 20,000 partitions is about 2 MB, and a scan offers a checkpoint with every page.

| Option | Result |
| --- | --- |
| A sample of partitions | Misses a recovery of any other |
| Merge neighbours, with their highest counter | False alarms |
| Merge neighbours of one recovery epoch, with their lowest counter | Chosen. Under 32 KiB for 20,000 partitions. Recoveries stay exact |

A restore of every disk lowers every counter, including the lowest of each group. A restore of one partition's three disks can go unnoticed after a resume
in a cluster of more than 256 partitions. No option notices a restore once other writers have raised the counter again.

## A watermark names its prefix

A watermark of one prefix, sent with another, hid 2,200 of 3,000 records with status 200: its holder had never had them. The Go client's
stored watermarks had the same fault.

A new token version would have been refused by nodes of the last release during an upgrade, so it would have had to wait for the feature level.
Instead the token's cluster field now holds a scope: the cluster ID and a digest of the prefix. Each release then sees the other's tokens as
those of another cluster, and answers with every record. The cost is one complete pass after the upgrade, which is unavoidable, because an
old token does not say which prefix it had. Refusing a foreign watermark was the alternative; a complete answer needs no new error for callers.
