# After a false `--trust-disk`, a split in both histories stays under-replicated

**Found by** variations of [a related bug](contradicted-split-stops-both-sides.md), in virtual time.

**Symptom.** The partition split in the lost history, and again after the restore. When the third node returns, the right side serves on two replicas, and never gets its third.

**Cause**, from the code. The two right sides have different IDs. The returning node keeps its own, which no descriptor removes, and refuses the overlapping snapshot of the other.

**Not fixed.** The node would have to discard a replica without a descriptor that removes it. An operator can stop that node, declare it lost and start it again, which sets its data aside.

**Test.** `TestSplitInBothHistoriesIsRepaired` expects the failure, and checks that remedy.

**Fixed:** [a fork now stops](../decisions/undeclared-forks.md) until a recovery, and the test asserts that.
