# Mass deletions, empty exports and read-only mode went unreported

- **Found by:** an independent test of the jobs. An increment did not mention that 80% of the keys were gone, an export of a mistyped prefix exited 0, and no metric or alert showed `read-only`.
- **Cause:** nothing counted or reported these states.
- **Fix:** an increment counts the keys of its base that are gone, and an empty export needs `--allow-empty`. The status, a metric and the alert `TelwickReadOnly` show the mode. See [the design](../decisions/increment-costs.md).
- **Test:** `TestIncrementCountsTheKeysOfItsBaseThatAreGone`, `TestExportWithoutRecordsNeedsAllowEmpty`, `TestStatusAndMetricsShowAReadOnlyOrLockedCluster`.
