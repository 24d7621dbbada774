# A differing replica serves wrong data until it is checked

**Found by** a review of the documented limits, and then shown by deleting a record from one replica's store.

**Symptom.** That replica answers that the key is absent, until `cluster check` or the background check finds it.

**Cause.** One replica answers a read. Checksums reveal damage on the disk and the network, but not a wrong record with a valid checksum, as from faulty memory or a bug.

**Why it is not fixed.** A replica with a wrong record under valid checksums equals a correct replica of another history, so no local check can reveal it.
Every read would need the records of a second replica. Two ways were tried in a test cluster, and neither was built into the product:

| Attempt | Outcome |
| --- | --- |
| Read on two replicas, and compare | Beside eight writers, 23 of 200 pairs of read barriers ended in different states. The store keeps no old versions, so such a difference proves nothing |
| Compare at one log index before the read, as `cluster check` does | It finds the difference, but each read becomes a log entry and a read on every voter. With one node down, the two checksums tie, so the read could only be refused |

**Test.** `TestDifferingReplicaServesNoWrongDataBeforeACheck` expects the failure.

## Recording the failed check

This is now a case of the fault model, with a detection. A check that finds a difference raises the partition's recovery epoch, and stores the time of the last clean check in its descriptor.
Jobs already notice that epoch, and a change scan then distrusts its watermark, so an increment does not keep the error for good.

The record precedes the quarantine. In the other order, a crash between the two would leave no difference for a later check to find. The cost is a few milliseconds in which the differing replica serves under the new epoch.
If the record fails, the replica is not quarantined, and the check is repeated. `TestFailedCheckRecordsWhenAReplicaMayHaveServedWrongData` has replaced the expected failure.
