# After a false `--trust-disk`, a lost split is not recovered beside a voter of `195fd36` (open)

**Found by** an independent test of restored disks, with real processes.

**Symptom.** The lost writes include a split, and one voter runs `195fd36`. The partition stops, and `partition recover` exits 1 with "needs no recovery" or "has not been declared lost".
The messages suggest `node declare-lost`, and none names the upgrade. After an upgrade of every voter, the recovery kept all later writes in 5 of 5 runs.

**Cause**, from the code, not traced. A leader or returning node of `195fd36` takes no part in detecting the lost split. A tie in `chooseNewestReplica` can also select such a node, which ignores `outdated_log_node_ids`.

**Fix.** Not tried.

**Test.** `TestLostSplitIsRecoveredBesideANodeOfTheRelease` expects the failure with a returning node of `195fd36`. The other voters and the remedy have no test.
