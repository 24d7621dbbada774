# A segmented dry run needed the write role

- **Found by:** an independent test of the shared record of segments. With the `read` role, `--dry-run --segment` exited 3.
- **Cause:** it called `UpdateJobPass`, and a role applies to a whole method.
- **Fix:** `PreviewJobPass` needs the `read` role and never stores the update.
- **Test:** `TestSegmentedDryRunNeedsOnlyTheReadRole`, `TestPreviewOfAJobPassStoresNothing`.
- **Cost:** one more method.
