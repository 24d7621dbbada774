# One record for each job that writes, and grants that forget safely

## Problem

An import or a copy kept out its other processes in six ways: a staging directory beside the checkpoint, takeover files and completion files in the user's cache directory,
a fence in each partition's request table, the copy's interval lock, and a `JobPass` in the system partition whose ID was a hash of the job's description. Each had been added for one bug.
Four expected-failure tests showed what lay between them:

| Loss | Cause |
| --- | --- |
| A lone run of one `--delete` segment let the next job exceed its limit, or counted against it | The controller guessed from idle times where one job ended |
| A segment of a refused import wrote | Each segment decided alone whether existing keys were those of its own job |
| A late write of a killed import overwrote newer values: with another checkpoint, with clocks over 5 s apart, and after a restore or a recovery | The fence was a deny list, so whatever forgot it allowed the write |
| A copy that died in its last step left some partitions unlocked | The release had no commit point |

`TestImportDeletesOnlySelectedKeysThatTheExportIsKnownToLack` also failed under load, charged with the 40 deletions of an earlier run. It runs one command twice, and the two runs had the same `JobPass`.
If segment 1 finished before segment 0 started, the controller took segment 0 for the start of the next job, and charged that job if its segments overlapped.
My first guess, two descending runs without the overlap, passes in release 0.3.0. `TestImportIsNotChargedForTheDeletionsOfAnEarlierRunOfItsCommand` has both orders.
The first two losses cannot be fixed without a name from the user: the commands `1/2`, `0/2` are both a valid job, and a trial followed by half of another job.

## Design

**The record** (`control/jobrecord`) has the digest of the parameters, the default deletion limit, and for each segment its holder, its generation and its deletion count.
It exists from the admission, so the first process checks the whole destination, and later ones check nothing outside their segment. A refusal stores nothing, so the corrected command can keep its ID.

Generations come from one counter for all jobs. A process reads the counter before it opens its input, and may take a segment over only if nobody has done so, or finished it, since.
That one comparison replaces the takeover files, which existed because a process learns its default ID only after it has read the whole input. It also refuses a late copy of a dead process's takeover.

**A grant** (`group/grants.go`) is a random token in the leader's memory, for one term, checked when a write is proposed. A process opens the grant, then confirms in the record that it holds the segment, and then writes.
So its token was issued before any successor's takeover, and the successor's own request to that partition either revokes the token or reaches a later term. That request commits an entry without effect, after which no write with the old token can apply.
A restart, a restore, a recovery, an election and the right side of a split all start without tokens, which costs the holder two requests.

**A copy** keeps its lock. It stores what it has seen of the source in the held lock, checks both clusters, and commits `finished` in the record. The controller then releases the lock, with or without the process.

## Options

| Option | Outcome |
| --- | --- |
| The copy's replicated lock for imports | Rejected from reading: a restore revives a generation, and an import must admit other writers |
| Write a key only if it is unchanged | Rejected from reading: a deleted key has no version |
| The leader orders generations, and refuses a lower one | The first plan. A recovery of the system partition can repeat a generation, so the leader could refuse the rightful holder until its term ended |
| **The last request wins, and only the record orders** | Chosen. A late request of a dead process revokes the holder's token, which costs it a renewal. It gets a new token, so its own late writes stay refused |
| Every import opens every partition | One line of input would need every partition, and a Raft entry in each. Only a process with an unfinished predecessor does so now |
| The record in the directory's commit, as the passes were | Each commit is a message to every node, and they are 120 ms apart among 600 nodes. A confirmation follows every election and split, so the records have their own group commit |
| The process releases the copy's lock too, to save a poll | After a restore to the middle of the run, it would unlock an incomplete copy. The controller's record is restored with the data |
| The hashes of the unacknowledged deletions only in the checkpoint | The first design, since they could take 1 MB for a segment. A takeover on another host counted them twice: a job with 8 extra keys needed a limit of 16 |
| A range and a checksum for each unacknowledged batch | Small, but a batch can apply in part, and a range within one tag needs keys |
| **The hashes in the record too** | Chosen. A job has at most 16,384 deletions in flight, so its record grows by at most 256 KiB. A hash outlasts its deletion there, and at first covered only the key, so a key that was created again was deleted without a count. It now covers the version |
| Compare the streams of segments by a checksum at their end | Needs no disk space, but refuses only after the writes. A segment now copies its stream to a temporary file first |

A deletion is counted in the checkpoint, then in the record, and then sent. A takeover uses the higher count: the latest checkpoint is exact, and an older or missing one is covered by the record.
That removed the run IDs, the headroom and each segment's share of the unused limit.

## Wrong guesses

- I expected the finish to be safe once the last check had passed. A restore between the two would release an incomplete copy. The record now accepts a finish only directly after the process's previous update, which precedes the check.
- I meant a process to register again if a recovery had lost its takeover. But a suspended predecessor sees exactly the same record. After a loss of system writes every holder is forgotten: an import exits 3 and resumes.
  A copy continues, because its lock shows a successor.
- A resumed import whose record a restore had removed counted the keys again, and added its checkpoint's count to the same keys, which were back. `TestDeletionsThatTheDestinationLostAreCountedOnce` found it.
- A takeover of a copy without its checkpoint looked safe, since the lock shows that only this copy has written. But the checkpoint also holds what the copy has seen of its source. A supervisor that restarts a copy
  after a restore of the source would have deleted the only copy of the lost records. A named copy now keeps those watermarks in its held lock, and its last change of the lock takes a new generation.
- The checkpoint's claim looked unnecessary, since an outdated checkpoint is safe. But a woken process then discards its successor's progress. A save now asks the record if the file is not as the process left it.

## Cost

Three nodes with 12 partitions and the import shared 4 cores of a loaded machine, on a tmpfs. Each cell is the seconds for 1,000,000 records of 350 bytes, in alternating runs.

| Input | Before | After |
| --- | --- | --- |
| An export: release 0.3.0, and this one | 4.3, 3.4, 3.1 | 3.1, 3.8, 2.6 |
| JSON Lines: the same | 11.3, 14.8, 12.0 | 17.1, 13.3, 12.1 |
| JSON Lines: one build, without and with grants | 14.5, 13.4, 14.4, 12.3 | 13.6, 14.7, 14.7, 11.8 |

The load of the machine hides any difference. An import makes five calls to the controller, and for each partition that it writes to one more, with one Raft entry.

## What remains

- After the finish, a copy checks once more, since the finish can stall across an aborted cut-over. If that fails, it exits 3 with a complete and unlocked destination. No protocol unlocks exactly when a process exits.
- A killed import that nothing takes over can still have a request in flight, until [its grant expires](../bugs/stopped-import-reverts-later-writes.md). So can one of release 0.3.0, whose writes have no token.
- The segments of release 0.3.0 that used a `JobPass` are refused by every upgraded node. Serving them would have kept the passes, and their two losses.
