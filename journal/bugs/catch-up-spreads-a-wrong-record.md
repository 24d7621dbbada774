# A catch-up replaced right replicas by a wrong one

**Found by** an independent test that flipped one bit in a leader's memory, and then kept one follower, or each in turn, down for longer than the log lasts.

**Cause.** An incremental snapshot found the difference, and the follower then took a whole one from the same sender and dropped its own records. A snapshot that was whole from the start was compared with nothing.

**Fix.** Every snapshot is compared with the outdated records that it replaces, also those retained across a split.

- After a difference, the receiver refuses that source for 5 s, and the leader hands over.
- A snapshot of another source that equals the base is installed, and the next check rebuilds the first sender.
- Otherwise the base is quarantined before it is replaced. It is disputed, and so never erased, unless two sources differ from it.
- A former leader ends its alarm of a tied check once another leader has found all voters equal. It had stayed for good.

**Tests.** `base_difference_test.go` and `recover_differing_test.go` in `replication/node`, and `TestWholeSnapshotDiffersFromItsBaseOnlyInAChangedRecord`.

**Cost.** A receiver with a base reads a whole snapshot and the base once more. That took 76 to 108 ms for 52 MB in memory, beside 73 to 200 ms for the transfer, and 0.5 to 1.7 ms for 177 KB.
After a difference, a partition whose third replica is down waits 5 s longer for its quorum.

**Still open.**

- With the third replica down, one source differs from one base, and the current one continues. Its return does not reverse that: `TestTwoRightReplicasOutvoteTheLeaderAfterSeparateCatchUps`.
- A replica that a recovery has replaced is compared only if repair returns to its node. Otherwise the eraser judges it by its history alone, and would have to compare the values of equal versions too: `TestRecoveryKeepsADifferingReplicaOnANodeThatGetsNoNewOne`.
- A whole snapshot that lacks a record passes, since it may have been deleted. The system partition offers no base, so it is not compared. In both cases the third replica still disputes the copy.

**Rejected.** A check of the sender before each catch-up. It needs a quorum, which the receiver may have to provide, and it delays every catch-up.
