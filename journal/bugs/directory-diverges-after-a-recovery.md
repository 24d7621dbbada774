# Nodes and settings diverged after a recovery of the system partition

**Found by** an independent test of recovery on real processes.

**How it showed.** The survivor had missed a change. `cluster get` then printed a `dead-after` that the controller did not use, a node that the status
listed as decommissioned received replicas, and a new node got the ID of one that was down, which then exited as a supposed copy.

**Cause.** The nodes' copies of the directory kept the lost changes, since updates only add and replace. The controller read only the system partition,
and continued its node IDs without a gap.

**Fix.** The first controller after a recovery takes nodes and settings from its host's copy if that is newer. It stores and publishes all of them, an unset
setting as an empty one, so a node that was down ends up with the same. It also skips 1,000 node IDs. A new system record holds that bound and the recovery's epoch; 195fd36 ignores it.

**Tests.** `TestControllerAdoptsTheLostChangesThatItsHostHas`, `TestNodeThatWasDownDuringARecoveryDropsTheLostChanges`, `TestNodeIDOfALostJoinIsNotReused`.

**Cost.** Node IDs have a gap after `partition recover 1`, and after the forced loss of a member of the system partition.
