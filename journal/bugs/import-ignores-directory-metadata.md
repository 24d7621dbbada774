# An import loaded an unfinished directory

- **Found by:** an independent test of the jobs. It exited 0 with 500 of the 1,000 rows of a failed Spark job, with a truncated value, or with removed rows.
- **Cause:** the import did not check most of what the writer had left beside the data.
- **Fix:** before the first write, it checks `_SUCCESS`, `.crc` and `_committed_` files and DynamoDB's manifests, and refuses a `._COPYING_` file. [The list in `_SUCCESS`](import-ignores-the-success-list.md) followed later. See [the design](../decisions/ambiguous-input.md).
- **Test:** `TestADirectoryIsCheckedAgainstWhatItsWriterLeft`.
