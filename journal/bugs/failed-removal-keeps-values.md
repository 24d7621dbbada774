# A file whose removal failed kept deleted values

**Found by** an independent test of disk faults. After `unlinkat` had failed for 12 s, a Pebble table kept deleted values past `purge-after`.

**Cause:** Pebble tries to remove an obsolete table once, and so did the set of block files. Only a restart found them. The final purge of a
decommission did not wait for them either.

**Fix:** both queue a failed removal, which maintenance retries. The final purge ends only when the queues are empty. The Raft log already retried.

**Test:** `TestPurgeRetriesAFailedRemovalAndWaitsForIt`. **Cost:** none without such an error.
