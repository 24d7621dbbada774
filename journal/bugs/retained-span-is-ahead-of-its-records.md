# The retained span of a suspended replica claimed writes that its records lacked

**Found by** a review, and confirmed by the test.

**Cause.** After an error such as `ENOMEM`, the applier discards its pending batch and keeps its state. A removal or snapshot at that moment stored that state with the retained records.
A recovery from them would have lost the batch, and no history would have shown it.

**Fix.** After a failure of the applier, the retained state is read from the store.

**Test.** `TestRetainedSpanOfASuspendedReplicaClaimsOnlyStoredWrites`. **Cost.** One read of the metadata in that case.
