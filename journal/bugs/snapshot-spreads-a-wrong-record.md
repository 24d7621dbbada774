# A repair or move copied a wrong record, and the check then destroyed the right one

**Found by** an independent test that flipped one bit of a value in a leader's memory, and then replaced one follower's disk or moved both followers.

**Cause.** A snapshot copies one replica, and nothing compared that with the others. The check counted the copy as an independent vote, and the eraser compared only histories, which were equal.
A tied check was not repeated in its period, and its alarm was only in the leader's memory.

**Fix.**

- A move that is no repair checks the partition before its snapshot. It goes on once a second replica confirms the leader, and is rolled back after a difference without a majority.
  Its timeout is 10 minutes and a second for each MiB. A fixed one could have kept a partition of 16 GiB from ever moving (`TestTimeoutOfAMovesComparisonGrowsWithThePartition`).
- Any other snapshot records its source in `AppliedState.source_node_id`. Replicas with one source are one vote, until a check finds all voters equal. Such a copy asks for that check within 5 s.
- A minority with as many sources as the majority is **disputed**. It is still rebuilt, but its differing records are reported as lost writes, and never erased.
- An incremental snapshot whose base differs records a failed check.
- Any leader repeats a check while the last recorded one has failed.

**Tests.** `spread_difference_test.go` in `replication/node`, and the case "the records are disputed" of `TestOnlyLostWritesAreReportedAndKept`.

**Cost.** Every voter reads the partition once more for each move, before the transfer, and once more after each repair or catch-up by snapshot. A repair does not wait for a check.
Six moves of a partition of about 50 MB took 0.25 to 0.5 s (median 0.45 s), and 0.15 to 0.5 s (median 0.38 s) in 0.4.0, on four shared cores. Moves of 700 MB took 1.7 s, and 1.0 s in 0.4.0, with equal write p99.

**Still open.** After a memory error and a lost disk, two copies differ and nothing shows which is right. The cluster may then serve the wrong one until an operator restores the kept record.

**Rejected.**

- Refusing the repair after a tie. Both replicas go on serving, the partition stays one failure from a loss, and no tool shows the operator which records differ.
- Comparing during the transfer. The stream ends after a minute without progress, which the check of a large partition can exceed.
- Deciding a tie by the log, which has the right value with a checksum. A check can follow the error by a day, and a busy log holds minutes.
