# An import loaded an unfinished download, decoration, and the records of changes

- **Found by:** testers, on real processes. With exit code 0, `b.csv.part` replaced a whole value by a truncated one, `---` and `Total` became keys, and the deletions of an incremental DynamoDB export became records.
- **Cause:** the names of unfinished files were only Hadoop's. Every line with enough cells was a row, and so was every object with the key field.
- **Fix:** the names of transfer tools count as unfinished. A rule below the header is skipped; a later one, and a last row of totals, need `--keep-decoration`.
  `INCREMENTAL_EXPORT` is refused, and so is a key from the changed item of four formats of change records.
- **Test:** `TestUnfinishedTransferIsNoDataFile`, `TestDecorationIsNoRecord`, `TestIncrementalDynamoDBExportIsRefused`, `TestChangeRecordIsNoRow`.
- **Cost:** a file whose last key really is `total` needs the flag. With the check for a CR, reading 50,000 short CSV rows took 23 to 31 ms in place of 19 to 21, on a loaded machine; a profile gives the new checks 7%.
- **Rejected:** refusing `Total` in any row, which would stop most lists of words. Refusing every change record: events that have their own key are rows.
