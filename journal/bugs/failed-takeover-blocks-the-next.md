# A takeover that ended early made the next takeover of a copy exit 2

- **Found by:** a tester, with kills during a takeover, and with a read-only directory for its checkpoint. The latter also failed the running process at its cut-over.
- **Cause:** a takeover cleared `has_verified_lock` in the job's record, so a successor without the checkpoint required every locked interval to be empty.
  The first process of a later pass had the same gap. And the record changed before the first write of the checkpoint.
- **Fix:** a takeover keeps the flag, each lock says whether it relied on an empty interval, and the checkpoint's directory is tested first.
- **Test:** `TestTakeoverWithoutACheckpointFollowsAProcessThatEndedAtAnyRequest`, `TestTakeoverThatCannotSaveItsCheckpointLeavesTheRunningCopyAlone`.
- **Cost:** one temporary file for each acquisition.
