# Importing a base and then its increment kept deleted keys

- **Found by:** an independent test of the jobs, after [a report on clickhouse-backup](https://github.com/Altinity/clickhouse-backup/issues/671). 100 deleted keys remained, and the output did not mention them.
- **Cause:** no mode of `import` deleted anything.
- **Fix:** `import --delete` brings the selected keys to the export's state. See [the design](../decisions/import-modes.md).
- **Test:** `TestImportWithDeleteReachesTheStateOfAnIncrement`.
