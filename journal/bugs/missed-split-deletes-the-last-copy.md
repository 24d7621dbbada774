# A node that missed a split deleted the last copy of the right side

**Found by** a variant of the simulation that was then left out, and by an independent test of recovery on real processes.

**How it showed.** A node was down across a split. The left side then moved away from it, or sent it a snapshot, and the other two disks were lost.
`partition recover` found no replica of the right side, and 100 of 200 records were gone, although the node had started with all of them.

**Cause.** A removal and a snapshot cleared the replica's whole former span, although the newer descriptor said nothing about the rest of it.

**Fix.** They clear only the newer descriptor's interval. The rest becomes a retained span, which the same storage change records with the
replica's descriptor, counters, history and locks. A snapshot replaces it, a route without the replica deletes it, and `partition recover` continues from it
if no member has a replica. What a recovery leaves to another survivor is retained in the same way; it used to stay on the disk for good.
The replica first applies what it knows to be committed, which includes its entries in the term of the split.

| Option | Outcome |
| --- | --- |
| Quarantine the rest | Keeps the data, but the interval stays unavailable, and every lagging replica leaves a copy that is never erased |
| A replica without a log position | Every path of Raft and the fence would have to exclude it |
| Apply the whole log first | A crash before the snapshot's installation would leave a voter with uncommitted entries applied |

**Tests.** `TestRightSideOfAMissedSplitIsRecoveredFromItsLastCopy`, `TestRecoveryFindsTheRightSideOnANodeThatTheLeftSideHasLeft`, and the simulation's variant.
A build that runs only that variant passed 400 of 400 seeds, and failed 7 of 200 without the retention.

**Cost.** The right side's old records take disk space until its snapshot is installed, as those of any lagging replica do. The deduplication table is not kept,
so a retry of a request from before the outage expires.

**Not covered.** Entries at the end of the log that belong to an earlier term than the split, and that the node did not know to be committed, are not applied.
The printed loss time precedes them.

## Below feature level 1

At first nothing was retained, since 195fd36 cannot load the list as metadata. A file that it ignores would be unsafe: it can replace and then delete the records, and a later
recovery would continue from an empty span. The list is now stored under the key of a staged snapshot, which that release deletes before it changes anything.

**Tests.** `TestRightSideOfAMissedSplitIsRetainedAtTheBaseFeatureLevel`, and `TestRollbackAfterAMissedSplitDropsTheListsOfSpans` with the real release.

**Cost.** After a rollback, the records stay on the disk until a snapshot replaces them, or the next upgrade quarantines them.
