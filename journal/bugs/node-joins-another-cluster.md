# A node with a stale `--join` address joined another cluster

**Found by** an independent test of the runbooks.

**Symptom.** A second cluster took over the address of a retired node. A node with a damaged identity, a declared loss or a new disk then joined that cluster in one start of three. It was ready, answered 404 for confirmed keys, and acknowledged writes that its own cluster never had.

**Cause.** A node joined through the first `--join` address that answered, and forgot its cluster when it quarantined its state.

**Fix.** It first asks up to eight addresses for their cluster. With quarantined state, it joins only the cluster that the identity or the saved directory there names. Otherwise, answers that disagree stop it until a restart.
The first fix judged each round alone, and a second test showed that a waiting node then joined the wrong cluster when its own seed restarted. It also took the blank replacement of a missing identity file for the former one. A running process now remembers its cluster too.

**Tests.** `TestEmptyNodeJoinsNeitherOfTwoClusters`, `TestQuarantinedNodeRejoinsOnlyItsFormerCluster`, `TestNodeWhoseStateIsDeletedWhileItRunsRejoinsOnlyItsCluster`.

**Cost.** A silent `--join` address delays a join by 3 s. To move a node to another cluster without `cluster init`, its quarantined state must leave the data directory.

## A name for the cluster

An empty node still joined the other cluster if no other address had answered since its start. It sees exactly what a new node of that cluster sees, so only a setting can tell them apart.

| Option | Why not |
| --- | --- |
| Pin the cluster at first use | An empty node has no first use |
| Rely on the certificate authority | Clusters can share one |
| A cluster ID that the operator chooses before `cluster init` | A cluster that is created again would have the old ID, and pass for the old one with checkpoints and watermarks |
| **`--cluster-name`, beside a random ID** | Chosen |

The name is in each member's identity file, and travels in the join response, so it needs no feature level. A cluster without one has its ID as its name. The seed checks the name too, before
it registers the node, because an address can change its cluster between the two requests. A member whose flag differs only warns: a mistake in a flag that a member does not need must not cause an outage.
`TELWICK_CLUSTER_NAME` exists because release 0.3.0 would refuse the flag after a rollback. `TestEmptyNodeWaitsForItsSilentCluster` was an expected failure, and passes.
