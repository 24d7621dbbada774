# A refused change of holds had applied in part

- **Found by:** an independent test. A removal beside `read-only on` got a 403, which claims no effect, and had removed most holds of its case.
- **Cause:** the client returned the first error of the partitions, and ignored the requests that had succeeded or that it cancelled. So did `ReplaceLocks`, and `RemoveCase` between its pages.
- **Fix:** `writeGroup` runs the requests of batches, hold changes and lock changes. It reports an unknown outcome if any may have applied. Only an unavailable partition cancels the others, so a refusal by all stays a plain one, also for overload.
- **Tests:** `TestRefusedHoldChangeHasAnUnknownOutcomeOnlyIfAPartHasApplied`, `TestFailedRemovalCountsItsEarlierPages`. The simulation's `checkErrorEffects` found it or [another bug](absent-key-refused-as-held.md) in 7 of 8 seeds.
- **Cost:** a partly applied addition that exceeds a node's limit is now retryable, and `hold add` exits 3 for it instead of 2.
  Against mock nodes on three busy cores, the medians of nine runs were 5.2 µs before and 5.0 after for a put, 58 and 61 µs for a batch of 4, and 11.5 and 10.7 ms for one of 10,000. Runs differed by a factor of 2. A batch allocates three or four more objects.
