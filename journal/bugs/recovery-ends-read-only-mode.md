# A recovery from the last node ended read-only mode

**Found by** an independent test of recoveries. The survivor was down during `cluster set read-only on`, and the recovered cluster took writes.

**Cause.** No present disk had the setting. Repeating the command afterwards raced with the repair, after which writes succeed.

**Fix.** `cluster recover --read-only` puts the mode into the plan, so no rebuilt interval serves without it, and then stores the setting. The preview and the result name that flag whenever the system partition's quorum is lost.

**Rejected.** Read-only mode by default after a lost quorum. The survivor's disk is the same whether or not the mode was set, and in the usual case the recovery would then not end the outage. So without the flag, the mode is lost like any write that no present disk has.

**Test.** `TestRecoveryCanKeepTheClusterReadOnly`, `TestRebuiltIntervalStartsReadOnlyAlsoIfTheCommandIsKilled`.

**Cost.** None without the flag.
