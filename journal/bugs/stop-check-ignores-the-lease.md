# `ok-to-stop` approved a stop that ended every lease

**Found by** an independent test of the runbooks. It was a regression, and was never released.

**Symptom.** Four of seven nodes held one replica each, and `ok-to-stop` passed for all four. 15 s after their stop, all 18 partitions were unavailable, and the status called the others isolated.

**Cause.** The check counted only Raft quorums, and not the [lease](replaced-pair-keeps-serving.md), which needs half of the cluster.

**Fix.** The check applies the rule of the lease to the nodes that stay, and the status names that rule.

**Test.** `TestStopCheckRefusesToLeaveAMinorityOfTheNodes`.

## Nodes that had just joined

**Found by** 2 of 3,000 seeds of the scenario "restart of a bare quorum", each some seconds after a recovery whose absent nodes had rejoined. It was never released.

**Symptom.** The check approved the stop of four of six nodes, and of four of seven. The others then had no lease.

**Cause.** The check used the recorded lease membership, which admits a node only after 5 s. The controller enlarged it from four members to all nodes between the check and the stop.

**Fix.** The nodes that stay must also renew a lease once every running, active node that is to be stopped is a member. Admitting a node that stays only helps, so that is the worst case.
The check therefore also counts an empty node that the controller never admits, and errs towards a refusal.

**Test.** The same test, which now also checks before the admission.

In those seeds the client's error said that the replica waited for nodes, some of which ran. It now names the missing lease (`TestErrorNamesTheMissingMajorityOfTheCluster`).
