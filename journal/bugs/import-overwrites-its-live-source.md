# A restore drill overwrote the live cluster

- **Found by:** an independent test of the jobs. Without `--endpoints`, the import of a backup replaced 20,000 newer values in its source, and exited 0.
- **Cause:** an import overwrote by default.
- **Fix:** the import of an export refuses a cluster that has a selected key, and writes only absent keys, unless a flag chooses another mode. See [the design](../decisions/import-modes.md).
- **Test:** `TestImportOfABackupIntoItsLiveSourceIsRefused`, `TestImportKeepsWhatOthersWriteWhileItRunsOrIsInterrupted`.
- **Cost:** a restore over existing records needs `--overwrite`.
