# A recovery discarded a learner that had every write

**Found by** an independent test of recovery on real processes.

**How it showed.** The quorum was lost during a move, after the target had its snapshot. `partition recover` rebuilt the partition from an outdated voter,
with 0 of 100 records, or said that every voter was lost. In a joint configuration it refused for ever.

**Cause.** The command asked only voters, and counted them as one set. An earlier change had already made it count each half.

**Fix.** It compares the logs of all members that are not lost, for the right sides of missed splits too.

The rerun of the joint case showed a second fault. A recovery commits the survivor's whole log. If that held the end of the joint configuration,
the survivors regained a quorum: the command exited 1, and the partition served on entries that no majority had committed, with no recovery of its own.
A learner could likewise apply its own removal. A recovery now skips the membership changes that it commits, and stops before the replica's removal.

**Tests.** `TestRecoveryContinuesFromALearnerWithTheNewestLog`, `TestRecoverIgnoresAnUncommittedChangeThatWouldRestoreAQuorum`.

**Cost.** The command waits for a learner that is down, until it answers or is declared lost.
