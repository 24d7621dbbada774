# A node that waited for an existing cluster advised `cluster init`

**Found by** an independent test of the runbooks.

**Symptom.** `/readyz` said "a new cluster needs `telwick cluster init`" while the node's `--join` addresses led to two clusters. On three such nodes, that command created a third.

**Cause.** Every node without a cluster gave the same text, and accepted a reservation.

**Fix.** `/readyz`, the gateways and the log advise the command only if the node knows no cluster, from a seed or from its former data. A node that has seen two clusters refuses it.

**Tests.** `TestNodesThatFindTwoClustersFoundNoThird`, `TestOnlyANodeThatKnowsNoClusterAdvisesInit`.

**Cost.** Such a node needs a restart with a corrected `--join` before it can found a cluster.

**Limit.** The command line and the Go client keep the general advice, since a handshake carries no reason. The command then fails with the node's reason.
