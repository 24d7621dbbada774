# After a false `--trust-disk`, a lost move lets the lost history replace the later writes (open)

**Found by** a review of restored disks, and confirmed in virtual time.

**Symptom.** The lost writes include a move, whose target is down too while the restored node serves. Both nodes return. The writes since the restore are then absent, and the status lists no problem and no recovery.
If the moved partition is the right side of a lost split, `partition recover` keeps those writes on the left side only, and records only that side.

**Cause.** The two returning nodes are a quorum of the descriptor after the move, so they need no vote from the others, and the term from the clock decides nothing. Their higher epoch wins in the directory.

**No fix can keep both histories.** While they reach no other node, the two returning nodes have the same disks and messages as after a plain outage, in which they must serve.
They then answer without the later writes, and can acknowledge new ones. A record after the first contact is possible, but the only entry that records a loss marks a member as lost by force.
A new one needs a feature level and a report from the rebuilt replica to its leader, and was not built.

**Failed attempts.** Both changed `canReplace`, so that the partition stops until `partition recover` records the loss. Both were dropped.

| A contradicted replica | Result |
| --- | --- |
| Refuses a snapshot without a higher applied term, and accepts one with a higher term and a lower epoch | With all links open, 50 of 50 runs stopped and were recovered with a record, but without the later writes. The test below still showed the bug. `TestContradictedMajorityIsRecoveredAfterItsLeaderIsLost` failed: the replica with the higher epoch can be the one with the later writes |
| Refuses only a snapshot with its own epoch and applied term | 13 of 50 runs lost the writes as before, and 35 stopped while `partition recover` refused. So did 6 of 20 runs with a restored marker and a later move, all of which keep their writes without the change |

**Test.** `TestDroppedWritesAfterALostMoveHaveARecordedRecovery` expects the failure. It blocks the links between the returning node and the other history, and so decides a race.
Without that, the two leaders alternately quarantine and rebuild the returning replica, which is a voter in both histories. In 17 of 120 such runs it then installed the other history's snapshot,
and the partition stopped. `partition recover` continued the lost history there too, and recorded it.

`TestPartitionStaysAvailableAfterALostMove` expects that stop. It truncates the other history's log, so that the snapshot reaches the returning replica before any append.
The recovery then continues from the move's target, without the lost writes that followed the move and without the later writes. Both are in quarantined files.
