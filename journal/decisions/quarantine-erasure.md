# Erasing quarantined data

## Problem

Quarantined data [kept deleted values](../bugs/quarantined-data-outlives-purge-after.md) until an operator removed it, and nothing told the operator whether it held the only copy of a write.
Age, a healthy cluster and a comparison with the live keys all fail as rules, because a deleted key and a lost put look the same.

## Options

| Option | Result |
| --- | --- |
| Erase a record if its version lies in a live branch that began with a [jump](version-jumps.md) | The first design. It has two faults, below. It remains for data without a readable history |
| Compare the quarantined history with the live one, by branch IDs | Chosen. The last shared branch gives a version below which both have the same writes |
| Also keep no record whose value the cluster has | Chosen. It removes retried writes from the report, and needs no history |

**Versions alone can erase the only copy.** After an undeclared restore, the lost branch and its successor start at random points of one range of 2^32. A successor with 10^8 writes covers a given lost version with
a probability of about 2%. One condition is wrong with a probability of 2^-32, but a range is not one condition. `TestOnlyLostWritesAreReportedAndKept` has that case.

**Versions alone report every old record.** A history keeps 128 branches. A record from before them, or from before feature level 2, lies in none, so each one that was overwritten during the node's absence would be a lost write.
A shared branch vouches for everything before it. At first the branch had to follow a jump, and nothing was judged at feature level 1. Every upgraded cluster then reported deleted records as lost.
A branch ID identifies its writes without a jump too, since it hashes a random client ID. The exception is a recovery or forced loss of release 0.3.0, which skips versions inside a branch. So a jump is required only in a partition with a recovery epoch.

**A log without its store** has no versions. Its records were erased unless the partition had been recovered, which again erased the only copy of a write after a restore.
Keeping them all would report each deleted key of 128 MiB of log. A closed branch now stores its term and last index, and terms are random, so the live history shows which entries of the log it has.

A replica's JSON Lines file has no history, so a `*.history` file now accompanies it. In the usual case the live history contains the quarantined one, and no record is read.

## Decisions

- **Report at once, erase late.** Erasing at once would take `salvage` from an operator who distrusts the verdict. Three quarters of `purge-after` leave time for the comparisons.
- **Compare the live replicas first.** The history says that the cluster had a write, not that it can still read it. All three replicas can have damaged blocks.
- **The end of a log counts.** At first, entries beyond the stored commit index counted only after a recovery, so that a leader that fails under load would not raise `lost_writes`.
  That erased the only copy of an acknowledged write when the other two disks had been restored (`TestQuarantinedDataKeepsTheOnlyCopyOfAWriteWithoutItsCommitIndex`). The disk is the same whether or not
  a follower had answered, so the write is kept. The cost is a report of unacknowledged writes, unless a retry has stored the same value.
- **An unproven loss says so.** Without a shared branch or a jump, take a record with version v, which the cluster lacks. Either the cluster deleted it, or a restore lost it and v went to a key that was deleted later.
  All disks can be equal in both, so it is kept. The status called it a lost write, and advised an import that would undo the deletion. It now names both causes.
  Data that is older than the last 128 branches stays a known issue: there the disks are equal only because the replicas have discarded the proof.
- **Lost deletes** leave no record. They are the live records from before the shared version that the quarantined data lacks. An erasure that was lost matters most, so the judge merges both sides.
- **The remainder is committed first,** even if it is empty. A state that is half removed would look damaged, and be judged without its history.
- **Memory.** `salvage` kept the whole log, up to 128 MiB. Inside a node, that could exceed `--memory`, so the reader now drops the entries that the store has applied.

## Measurements

Three processes on four cores with `--memory 256MiB`, and 600,000 records of 800 bytes. One run each, beside the node's own repair:

| Quarantined state | Erasure after `purge-after` was lowered, with the comparisons | Peak RSS of the node |
| --- | --- | --- |
| Intact, without its identity | 2 s | 115 MiB |
| Without Pebble's files, so that every block file is merged and read | 25 s | 180 MiB |

**False reports.** In 32 seeds of the simulation with corrupted files, 16 quarantined a state, and 9 reported lost writes that did not exist. `IsSystemKey` lacked a new key, so the system partition's records passed for user keys, in `salvage` too.
After that fix, 2 of 35 such seeds reported any. Both had unreadable metadata and a recovery, where every changed record of the log must count.
