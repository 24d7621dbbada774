# Patching damaged blocks in place

## Problem

One flipped bit took a whole replica out of service until a snapshot replaced it. If every replica had one, nobody could send a whole snapshot, and the partition lost its quorum.
[Staggered reopening and resumed prefixes](../bugs/different-damaged-blocks.md) repaired some of those cases within minutes, and left eight expected failures: damaged keys, adjacent blocks, the system partition,
reads that kept reaching the damage, a short `purge-after`, the same block everywhere, and the lost alarm of a reopened replica. All but the last have one cause: the unit of failure and of repair was the replica, and the unit of damage is a block.

## Options

Only the last was built.

| Option | Result |
| --- | --- |
| Keep damaged replicas in service, and still repair by resumed snapshots | Ends the outage. A sender still cannot list its own damaged keys, the leadership must still rotate, and the repair needs space for a second replica and a quarantined copy |
| Copy the damaged block's bytes from a peer | Replicas rewrite at different times, so they share no blocks |
| A log entry at which every replica reads the interval, and the damaged one replaces it | Exact, but it needs a quorum and a new command, and the applier would wait for a transfer |
| **Replace a part of the file, and keep the deltas** | Chosen. No write pauses, and no quorum is needed |

A block file is immutable, and each later write of a key is a delta row that hides the file's record. So for the keys that the file still answers, every state since the file was written is the same.
A peer's records in any state between the file and the local one are therefore a valid file. The segment table already cut files for runs, so the segments kept their format.

## Decisions

- **A read error only starts a verification.** Many paths return errors without an interval, and a page's error can come from a view that precedes a patch. One pass over the checksums finds all damage of the replica, with exact bounds.
  The same pass ends the alarm after a reopening or a restart. A fourth error in a row that no verification confirms rebuilds the replica, as every error did before.
- **A peer returns the first part that it can read.** Adjacent or overlapping damage then needs no special case.
- **The leader refuses a write that would read known damage,** since a failed apply stops the replica. At first it only refused: with a leader whose disk failed every read, a conditional write then never succeeded.
  A refusal now also transfers the leadership, at most every 20 s.
- **The alarm is flushed.** The first version only committed it, and a restart lost it, because the log does not hold it.
- **A damaged replica that serves counts as intact in a recovery.** Otherwise one lost block would turn a present quorum into a lost one.
- **Nothing is quarantined.** The patch has the same records as the file had, so no write can be lost, and the repair needs 1 MiB of space.

## Results

In virtual time, three replicas with different damaged blocks are repaired within 2 s of a `cluster check`. Before, 70 of 72 runs had a first repair within 3 minutes.
Forty seeds with `-faults 'read errors|corrupt|^crash$|partition|slow step'` installed 29 patches, and passed.

One run on three processes and four cores had 300,000 records of 600 bytes, a writer and a scanner. After two random overwrites in each large block file of every node, a check was clean within 1.8 s, with 34 patches and no snapshot.
All block files of one node were then deleted, and a check 4.5 s later was clean, after 71 more patches. No call failed, and all 39 scans were whole. The slowest write took 36 ms. Gigabytes of missing files were not measured.

## Stopped, lagging and forked peers

The first version asked for a log index no lower than the replica's own, compared that entry's term, and ran only between running replicas. That had three faults:

- A write that is the first to read a damaged block is already committed, so its replica stops. With different blocks on three replicas, the partition recovered in 68 of 224 runs.
- A peer that was behind served no patch, although the damaged file was usually much older than its last write.
- A leader that resumes from a memory image uses an index and a term twice. `TestReplicaTakesAPatchOnlyFromAPeerWithTheSameWrites` showed a replica with a value that only the other history had.

A stopped replica often cannot use a peer that is ahead, which may have overwritten the record that it needs. So the replica that is furthest ahead must take patches from those behind it, and then send them snapshots.

| Option | Result |
| --- | --- |
| Keep a replica in Raft while its applier waits for a patch | Not built. A leader that applies nothing, and a running replica that asks for a snapshot, are new states of the protocol |
| **Let a stopped replica take and serve patches from its stored state** | Chosen. Raft does not change |
| Bound a file's age by its highest version | Deletions store no version, so a patch could bring a deleted record back |
| A log index in each file's summary | A file can span partitions after a split |
| Search the log for writes to the interval | A purge removes those entries, and a failed condition looks like a write |
| **Marks in the replica's metadata: a file number and a count of writes** | Chosen. One value of a few hundred bytes joins a commit if the node has created a file since the last. Thinning can halve a file's known age. File numbers were reused after a restart, and now pass every mark |
| Compare the entry's checksum, as appends do | An idle partition has discarded its entries |
| Compare the history's branches | Such a fork stays within one branch |
| **Compare the last requests in the deduplication table** | Chosen. It is replicated state, and survives purges and snapshots |

The partition with different blocks now recovers in 224 of 224 runs. A temporary fault of the simulation flipped bits in the block files of any node, without limit, beside network partitions.
In 120 seeds, 1,986 patches passed the comparison: 243 from a peer that was behind, and 22 for a stopped replica. No answer was wrong. Two seeds stayed unhealthy:
one had the same block damaged everywhere, and in the other the only intact copy lacked 37 writes of the file.
On processes, six clusters with concurrent adds to three different damaged blocks were repaired within 0.6 to 26 s, and lost no write.

## Beside release 0.3.0

At feature level 1 a peer may not serve patches, so the replica leaves service. We expected that replicas which are all damaged would then wait for level 2. They do not, if they are upgraded: in 30 of 30 runs in virtual time, they patched each other.
The gap was a cluster in which exactly one damaged replica is upgraded, since that one refused every snapshot. On processes, three of four such clusters were unrepaired after almost 5 minutes, while release 0.3.0 alone took 70 to 142 s.

| Option | Result |
| --- | --- |
| Read a patch as a page, which 0.3.0 serves | Not built. It needs a quorum, and a second guard against forks |
| Restore the staggered delays of 0.3.0 | Not needed, since an upgraded replica knows its damage and can stay in service |
| **End a snapshot's segment before the damage again, and send one such snapshot every 20 s** | Chosen, only at level 1. The refusal of the next attempt transfers the leadership |

On processes, 24 of 24 clusters were then repaired, in 18 to 227 s. The upgraded replica is rebuilt only when a read or a comparison next reaches its damage, and keeps its alarm until then.

## Still open

- If the same block is damaged everywhere, a write that is the first to read it stops every replica. They would have to agree to skip it, although an absent one may have applied and answered it.
- A file with a block that no replica can read is never rewritten, so it keeps deleted values. Dropping the block needs a stored marker for a lost interval, which every page, snapshot and export would have to honour.
- A peer whose last write has left the deduplication table serves no patch. The history would admit it, but cannot see a fork within a term, and the patch would then spread to every replica. We kept the outage.
