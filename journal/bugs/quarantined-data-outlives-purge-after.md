# Deleted values outlive `purge-after` in quarantined data

**Found by** a review of the documented limits, and then shown on a cluster in virtual time.

**Symptom.** A node loses its identity file, quarantines its state and rejoins. A value that is deleted afterwards is still in the quarantined files after twice `purge-after`.

**Cause.** No node changes or deletes quarantined data.

**Why no rule can always fix it.** Take a put that only the quarantined data still holds. In one history, the key was deleted and purged. In another, the other two disks were restored
from before the put. In both, the cluster is fully replicated and answers that the key is absent, and the purge has removed every trace of the delete. The first history demands the erasure, and in
the second it destroys the only copy. Only the quarantined replica's history could tell them apart, and damage to that is one of the causes of a quarantine.

`TestQuarantinedDataKeepsTheOnlyCopyOfAWriteInAHealthyCluster` runs the second history. It rules out deleting by age, once every partition is repaired, or by comparison with the live keys.
Keeping only the records that the new snapshot lacks would not end the bug either: the damaged file stays whole, the differing
records include every value that was deleted while the replica was out of service, and a node whose state is quarantined has no snapshot to compare with.
Erasing only where that history is readable and the cluster confirms it would be safe, and was not built.
`telwick_quarantined_paths` shows it, and the erasure guide has the operator delete it.

**Test.** `TestDeletedValueLeavesQuarantinedDataWithinPurgeAfter` expects the failure.

**Fixed** by [comparing histories](../decisions/quarantine-erasure.md). The test now asserts the erasure.
