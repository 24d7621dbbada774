# After `--new-cluster-id`, a surviving node could not rejoin

**Found by** an independent test of recoveries. A survivor lost its log, quarantined its state, and was then refused for its `--cluster-name`, which no step had said to change.

**Cause.** The recovery renames the cluster to its new ID. A node without an identity compared only its flag with that name, although its quarantined state named the right cluster.

**Fix.** A node also joins the cluster whose name is the ID in its former state. Any other differing name is still refused, so a node that is being moved to another cluster does not rejoin a named one.
An empty disk has no such evidence, so the printed steps now say to change the flag of the present nodes.

**Test.** `TestSurvivorOfANewClusterIDRejoinsWithTheFormerClusterName`.

**Cost.** None.
