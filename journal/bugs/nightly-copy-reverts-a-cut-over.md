# A scheduled copy reverted the writes after a cut-over

- **Found by:** an independent test of the jobs. `copy --delete` from the read-only source reverted 15,000 edits, deleted 1,900 keys, and exited 0.
- **Cause:** the destination did not record that others had written to it since the last copy.
- **Fix:** the first such write marks the finished lock as modified, and a new copy then needs `--overwrite`. See [the design](../decisions/destination-lock.md).
- **Test:** `TestNightlyCopyRefusesADestinationThatOthersHaveWritten`, `TestOnlyAnAppliedWriteModifiesAFinishedLock`.
