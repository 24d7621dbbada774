# `backup list` called a running export with many segments `broken`

- **Found by:** a review, and then reproduced with a checkpoint that vanishes in each attempt.
- **Cause:** each segment deletes old checkpoints every few seconds. With hundreds, all three attempts to read the listed ones met a deleted one.
- **Fix:** the last attempt does without the deleted checkpoints. Writers still need all of them.
- **Test:** `TestRunningExportIsNotListedAsBroken`.
- **Cost:** the `record_count` of such an export can be too low while it runs.
