# Without manifests, `import --allow-partial` ignored the catch-up

- **Found by:** a lead of an independent test of the jobs. With the manifest and its copy lost, the import left out the records of intact `catchup-*` files, in both formats.
- **Cause:** the search for data files matched only the names of the pass.
- **Fix:** it also describes the files of the catch-up, and merges their records by version, since they may be of an obsolete pass.
  Those between the files of the pass are loaded too, and their intervals still count as missing. `--delete` stays refused.
- **Test:** `TestPartialImportWithoutManifestsLoadsTheCatchUp`.
- **Cost:** none for an intact export. An unfinished one still loads only its pass, with a notice.
