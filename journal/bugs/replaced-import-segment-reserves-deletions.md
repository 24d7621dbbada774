# A replaced segment of `import --delete` can still reserve deletions (open)

[Job records](../decisions/job-record.md) have replaced this mechanism.

- **Found by:** a review of [the check before the reservation](replaced-import-overwrites-new-writes.md#a-replaced-segment-reserved-deletions), reproduced on a simulated network.
  A job that needed 20 deletions of `--max-deletes 20` was refused in its second segment. Nothing is lost.
- **Cause:** a reservation that has passed the check can arrive after that of the successor. Each has a random run ID, so the controller takes the late one for the newer run.
  The successor's deletions then count as those of an earlier run, and again as its own.
- **Fixes that were considered, and not built:**
  - One run ID for each checkpoint path. A run whose checkpoint was removed would then continue the earlier run, and together they could exceed the limit.
  - Saving the run ID before the reservation. That needs the takeover first, so a refused import would stop a running one.
  - Ordering the runs by their start times. A clock that leads on one host would then refuse every later run of that segment.
- **Test:** `TestLateReservationOfAReplacedImportSegmentIsNotCounted` is expected to fail.
