# The import of a merge resumed that of its input

- **Found by:** an independent test of the backup commands. After an interrupted import of an export, the import of its erased merge exited 0, and left 433 of 1,000 erased keys in the cluster.
- **Cause:** an import identified an export by its cluster and start time, which a merge takes from its input. A resumed import is exempt from the check for an empty cluster.
- **Fix:** the identity of a merged export includes the time of the merge. That of any other export is unchanged, so earlier checkpoints still resume.
- **Test:** `TestImportOfAMergeDoesNotResumeThatOfItsInput`.
- **Cost:** none.
