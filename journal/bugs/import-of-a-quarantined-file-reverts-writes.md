# The documented import of a quarantined file reverted acknowledged writes

- **Found by:** an independent test of the guides. `docs/salvage.md` said to read `set-aside/*.jsonl` with `import`. That reverted 4,546 of 30,000 values, and exited 0. The system partition's file was stored as user keys.
- **Cause:** the import of text overwrites by default, and such a file holds the values of an outdated replica.
- **Fix:** the guide gives `--if-absent`. `import` refuses a file with a name that nodes give, alone or in a directory, unless `--if-absent` or `--overwrite` is given. It always refuses `partition-1-replica-*`.
- **Test:** `TestImportOfAQuarantinedFileNeedsAMode`.
- **Cost:** a script that imports these files without a flag exits 2. A renamed file and standard input are not recognized.
