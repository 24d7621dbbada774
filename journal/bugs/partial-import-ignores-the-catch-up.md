# Without manifests, `import --allow-partial` ignored the catch-up

- **Found by:** a lead of an independent test of the jobs. With the manifest and its copy lost, the import left out the records of intact `catchup-*` files, in both formats.
- **Cause:** the search for data files matched only the names of the pass.
- **Fix:** it also describes the files of the catch-up, and merges their records by version, since they may be of an obsolete pass.
  Those between the files of the pass are loaded too, and their intervals still count as missing. `--delete` stays refused.
- **Test:** `TestPartialImportWithoutManifestsLoadsTheCatchUp`.
- **Cost:** none for an intact export. An unfinished one still loads only its pass, with a notice.

## A leftover checkpoint, and a segment without a recorded start

- **Found by:** leads of a later independent test, reproduced in the tests below.
- **Cause:** a checkpoint that a late process had left in a finished export passed for its log, so only the files in it were loaded.
  Also, the check of another segment compared only the files of the pass, and refused a key from the catch-up.
- **Fix:** the data files are searched if one belongs to a session that has neither its first checkpoint nor the manifest of its segment. The check compares the parts that an import writes.
- **Test:** `TestLeftoverCheckpointHidesNoDataFileWithoutAManifest`, `TestPartialImportAcceptsASegmentThatHasLoadedOnlyTheCatchUp`.
- **Cost:** one listing for `--allow-partial` of an unfinished export.
- An increment needed [its own fix](leftover-checkpoint-hides-files-of-an-increment.md).
