# `ok-to-stop` approved a stop that ended every lease

**Found by** an independent test of the runbooks. It was a regression, and was never released.

**Symptom.** Four of seven nodes held one replica each, and `ok-to-stop` passed for all four. 15 s after their stop, all 18 partitions were unavailable, and the status called the others isolated.

**Cause.** The check counted only Raft quorums, and not the [lease](replaced-pair-keeps-serving.md), which needs half of the cluster.

**Fix.** The check applies the rule of the lease to the nodes that stay, and the status names that rule.

**Test.** `TestStopCheckRefusesToLeaveAMinorityOfTheNodes`.
