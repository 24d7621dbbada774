# A forced loss undid a split or a move

**Found by** an independent test of recovery on real processes. The third case came from reading.

One voter was down across a change of the descriptor, a second returned on an older disk, and the third was declared lost with `--force`.

| How it showed | Test |
| --- | --- |
| The two served their whole span beside the live right side of the split. 41 of 41 acknowledged keys were absent, or scans failed for good | `TestForcedLossOfASplitKeepsTheRightSideOfALiveNode` |
| After two lost splits, the right sides stayed unavailable, and the partition was never repaired | `TestEveryIntervalServesAfterTheForcedLossOfTwoSplits` |
| The lost node had become a voter only in the lost entries, so no loss was recorded | `TestForcedLossOfANewVoterReusesNoVersion` |
| With no forced loss, every voter was restored from before a split that the directory had. The right side stayed unavailable | `TestBothSidesServeAfterEveryVoterIsRestoredFromBeforeTheirSplit` |

**Cause.** The log continued from its own descriptor, with bounds and epochs that the rest of the cluster had already superseded.

**Fix.** A leader that knows a newer committed descriptor serves nothing, and commits an empty entry. If its epoch is then still lower, the descriptor is lost rather than the leader deposed.
The status then lists the partition, and `partition recover` accepts it once every node that is not lost answers. The command continues from the replica with the latest descriptor, within the newest bounds.
It also recovers each right side whose remaining members have acknowledged that entry, since those hold no replica of it.

**A first fix was undone.** The leader ran that recovery by itself. An independent test showed that it superseded an intact right side on a stale directory, discarded a learner's writes,
and reduced three replicas to one with no operator. `TestRecoveryOfAnOutdatedLogContinuesFromTheLearnerOfTheLostMove` has the second case, and the tests above now require the wait.

**Gaps in the second fix,** found by a review and by the original cases:

| Gap | Change | Test |
| --- | --- | --- |
| The waiting leader still split by size. That reused the lost epoch and ended the wait | It refuses splits, moves and changes of read-only mode | `TestOutdatedLogDoesNotSplit` |
| The status advised nothing for a right side that its voters only retain | It lists that side too | `TestRightSideThatItsVotersOnlyRetainIsRecovered` |
| For a right side, the command advised restarting voters that were running | It names the left side, which comes first | `TestBothSidesOfALostSplitAreRecoveredIfOneHasALearner` |

**Cost.** The partition waits for an operator. As after any recovery, it then has one replica until the repair, and the other survivors quarantine their data.

If the left side has a live replica elsewhere, the right side needs a command of its own. That accepts it once every voter that is not lost
only retains its records. The test is `TestRightSideThatItsVotersOnlyRetainIsRecovered`.

**Not covered.** A change of which no surviving node has heard cannot be noticed.
