# A race at the end of a compaction stalled all writes until a restart

- **Found by:** repeated runs of the storage tests under CPU contention. One test hung in 11 of 38 runs with the race detector.
- **Cause:** the depth of level 0 depended on Pebble's count of running compactions, which falls after the last event of a compaction. A measurement in between stalled commits, and nothing measured again.
- **Fix:** the store [computes the overlap of the tables itself](../decisions/delta-compaction.md), and ignores that count.
- **Test:** `TestStallEndsAfterACompactionClosesItsInputTables` forces the order. With the earlier rule, it fails 20 of 20 runs.
