# A destination that knows its owner

> **Partly superseded** by [job-record](job-record.md). The lock remains, and now has [every head of the source](../bugs/copy-undoes-writes-that-its-source-lost.md). The job's record replaces the staging directory of the checkpoint.

## Problem

`copy` stayed exact under node faults, and lost data when it ran as jobs really run. A batch that the kernel sent again 20 s late put old values
into 74 of 100 keys. A suspended process woke after the cut-over and deleted 3,783 of 5,000 new keys. A scheduled `copy --delete` reverted 15,000 edits.
After a restore of the destination, a rerun exited 0 with 300 of 300 changes lost. All exited 0, and all have one cause: only the client knew who owned the destination.

## Where the lock lives

| Option | Outcome |
| --- | --- |
| A cluster setting, or a lease | Binds no leader that is cut off, and no request that is already on its way |
| The descriptor, like `read-only` | Not built. The status would get it for free. But 4,096 segments in one partition would travel in every route, each change would start an epoch and collide with moves, and the first write after a finish would have to change the descriptor |
| **A table of intervals in each partition's state** | Chosen. Splits, snapshots and recoveries carry it with the rest of the state. `checkWriteAccess` applies it and `read-only` in one place |

A change of the table is a compare-and-swap in an ordinary write request, so it gets routing, retries and deduplication unchanged, and needs only the `write` role.
Deduplication matters: a refused copy puts the previous locks back, and a late duplicate of its acquisition would otherwise match again.
All policy is in the job. A partition decides only whether a write's generation holds its keys, and turns "finished" into "modified" at the first write that has an effect.
A counter for the whole partition would have been simpler than that mark, but another segment's writes raise it.

A generation exceeds every one that the process saw, and the clock in nanoseconds, by a random amount. Order tells a takeover from a restore. The clock and
the random part keep it unique after the destination and the checkpoint were both restored, and when two processes start together.

The client merges the puts of concurrent callers, and a request is atomic. So a locked segment first failed writes to its neighbour in the same partition.
The refusal now lists the locked ordinals, and the client sends the others again.

`BenchmarkWriteAccess` puts the check and the head of a reply at 24 ns for each request, with no lock or a modified one, and 46 ns beside a finished one,
on a machine with a load of about 40 on 32 cores. A reply grows by about 15 bytes.

## Noticing a restored destination

| Option | Outcome |
| --- | --- |
| The generation alone | Misses a snapshot from the same run |
| A stamp that the copy commits before each checkpoint | Misses a restore between a write and the next stamp |
| A count of the holder's writes | Requests in flight across the restore raise it again |
| Compare everything on each resume | What the last release did, but it skipped newer records and surplus keys. Done properly it costs a whole pass, and sees nothing during a run |
| **The heads of the partition's history** | Chosen. Change scans had it already. Each reply carries a head, and when the branch changes the job asks whether the old head is still contained |

That went into the monitor that all jobs share, so it also closes the gap of exports whose source reuses its versions. A resumed copy no longer compares anything.
Its checkpoint has a head for each partition, about 170 bytes each, where an export keeps the 256 that advanced last. The copy checks once more after it has
released the lock, because the release would succeed on a destination that was restored just before.

Two traps. A page's head is taken after the read and may follow a split, so it is verified at the start of the partition, which stays on the left side.
And replicas from the first release began their histories apart, so a head counts only from the third branch of such a history.

A restore stops the copy with exit 3, although the repair is the same as for a recovery: the operator may have restored the destination to be rid of the copy.

At first a following copy did not verify the heads of its source, because the last release promised that it converges to a restored one. A walk through the guide showed the price: five writes after the restore
were enough for it to delete the only copy of a lost key, and keep running. With fewer writes it exited 3. It now exits 3 in both cases, and the option that ignored the heads is gone.
The independent check then lost a record among 600 partitions: a checkpoint kept 256 heads of the source, and a resume forgot which had advanced last. Checkpoints of `copy` and `import` now keep every head,
and so does a finished lock if they fit. An export still keeps 256, since it uploads them with each save, and a restore that it misses destroys nothing.
A checkpoint from before the lost writes still cannot show the loss. That would need the source's heads in the destination before each write.

## The checkpoint of a suspended process

| Option | Outcome |
| --- | --- |
| A file lock | The suspended process keeps it, so nobody takes over |
| Check the destination before each save | A suspension between the check and the rename still overwrites |
| **Rename out of a directory that the next process removes** | Chosen. The rename itself fails |

I first meant to record in the checkpoint which generations it had held, and to distrust the others. That is unnecessary: a process reads the source only after it has the lock,
so whatever an unknown generation wrote is newer than the checkpoint, and applying the changes again is harmless.

## Emptiness

A new copy looks at the destination before it locks it, so that a refusal disturbs nobody, and again afterwards, since a write can come between. The checkpoint
names the intervals that await the second look, or a kill at that moment would exempt them. The simulation found that a process which is overtaken
between the two sees its successor's records, and reported them as a stranger's with exit 2. It now checks for a takeover first.

## Results

`TestFollowingCopyStaysExactUnderRandomFaults` passed twice with 100 faults. The last release failed it within 14, with 53 wrong keys.
With the heads ignored, `TestPassRepairsARestoreThatOtherWritesHide` and `TestJobsThatSpanARestoreOfEveryDiskFail` fail.

`BenchmarkFollow`, alternating with the last release on an otherwise idle machine with 32 cores. Each cell is the write p99 alone and while followed, in ms, and the seconds
for which the machine's processors waited for their host during a run of about 52 s.

| Set | Last release | With the lock |
| --- | --- | --- |
| First, at 1152df0 | 2.3, 2.7 (0.1); 2.2, 2.7 (0.3); 8.3, 11.6 (20) | 2.2, 2.5 (0.1); 2.3, 12.1 (63); 6.2, 17.0 (32) |
| Second, at 04fb45c | 2.3, 3.9 (1.9); 2.3, 2.8 (0.2); 2.2, 3.1 (0.3) | 2.6, 2.9 (0.5); 2.6, 2.9 (0.2); 2.9, 4.9 (5.3) |

Every run above 10 ms lost processors to the host, which is why there is a second set. Its p99 without a copy is 0.3 ms above the release's. The first set, which has the lock, does not show
that, and I have not looked for the cause. The pause of a cut-over rose from 0.61 to 0.70 s to 0.87 to 1.03 s: the end of a copy now takes four round trips to the destination, where it took one.

## A source that has lost writes

The independent check restored a source between two nightly copies. The second exited 0, and deleted the 500 lost records from the destination, which
held their only copy. A recovery had the same effect. Only a checkpoint had the source's watermarks, and each night has a new one.

A finished lock now stores the source's watermarks for its interval, which nodes do not read, and a new copy checks them as a resume would. Comparing the time of a
recovery with that of the last copy needed no new field, but depends on two clocks and misses a restore. The cost is one more request to the source for each partition
of the destination, and that a copy now waits for every partition of the source before its first write.
