# A corrupt table failed the store after it was gone

**Found by** reading, during an independent test of disk faults, and confirmed on a store within one process.

**How it showed:** after one checksum error in background work, any later backlog failed the store as corrupt, although a rebuild had
dropped that table. The node would then quarantine an intact state.

**Cause:** the monitor never cleared its last error or its count. **Fix:** it keeps them by table, and forgets those of a removed one.

**Test:** `TestBacklogFailsTheStoreOnlyWhileACorruptTableExists`. **Cost:** none without corruption.
