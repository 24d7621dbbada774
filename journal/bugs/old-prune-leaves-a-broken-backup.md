# The prune of 0.4.0 left each newer continuous backup as a permanently broken one

- **Found by:** an independent test with the jobs of both releases.
- **Cause:** 0.4.0 takes the empty file `rounds-S-last-TIME-N` for a foreign one. This build listed the directory as a broken backup, and prune keeps those.
- **Fix:** a directory with only such files is a remnant, which the next prune deletes. A listing that shows nothing else is first confirmed by a read of `continuous.json`, as an empty one is.
- **Test:** `TestPruneDeletesAContinuousBackupThatHasOnlyItsLastRoundFile`, `TestListingOfOnlyTheLastRoundFileMakesNoRemnantOfAnIntactBackup`.
- **Cost:** the directory is listed as `broken` until a prune of this build has run.
