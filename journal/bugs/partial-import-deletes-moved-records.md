# `import --delete` of an unfinished export deleted moved records

- **Found by:** an independent test of the backup commands. An export was killed in its catch-up. With `--allow-partial --delete`, 253 of 1,000 records that had moved during its pass ended under neither key, with no gap reported.
- **Cause:** the guard recognized a missing manifest by an unknown cluster ID, which an unfinished export has from its checkpoints.
- **Fix:** `--delete` refuses every export without a manifest or its copy. The other modes say that the catch-up is missing.
- **Test:** `TestExportWithoutItsCatchUpDeletesNoKey`.
- **Cost:** `--delete` no longer works on the committed part of an unfinished export.
