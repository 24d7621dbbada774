# Nodes stopped serving although most of the cluster was up

**Found by** an independent test of the fix for [replaced replicas](replaced-pair-keeps-serving.md), which introduced it. It was never released.

**How it showed.** 9 of 23 nodes were killed, among them two members of the system partition. After 15 s, a partition with a quorum refused puts until the test ended.

**Cause.** Without a controller, a node renewed its lease by polling the same 15 nodes each time. Nine silent ones counted as a majority of the cluster.

**Fix.** If the sample finds a minority and the lease has at most 5 s left, the node polls all nodes, and renews the lease by their count.

**Test.** `TestLeaseExpiresOnlyIfMostOfAllNodesAreSilent`.

**Cost.** Such a node connects to every other node, and calls each at most every 3 s. Every node of a real minority does so until the outage ends. That load was not measured in a large cluster.
