# A restart after a missed split stopped the right side

- **Found by:** the simulation (seed 400001). One lost disk and a process restart elsewhere stopped a partition.
- **Cause:** the right side inherits the evidence of the replica that gave up its span, and that record was only in memory.
- **Fix:** from feature level 1, `vacatedSpanStore` writes it to a file before the store changes. Below that level, it is a value in the store that [a rollback deletes](missed-split-deletes-the-last-copy.md#below-feature-level-1). See [the design](../decisions/waiting-replicas.md).
- **Test:** `TestNodeThatMissedASplitRestartsBeforeTheRightSideArrives`.
