# A leftover checkpoint hid the files of an increment without manifests

- **Found by:** a lead of an independent test of the jobs. `import --allow-partial` loaded only the files that a late process's checkpoint listed, and fewer changed records than without that checkpoint.
- **Cause:** the search for data files discards the header, which alone names the base. So it was skipped for an increment.
- **Fix:** the listed files are read with the base, as before. The search supplies the catch-up, and the changed records between those files.
  The base is not applied there, because a change file does not store the start of its interval, and a guess could bring back deleted keys. Those intervals still count as missing.
- **Test:** `TestPartialImportOfAnIncrementLoadsTheFilesBesideALeftoverCheckpoint`.
- **Cost:** one listing for `--allow-partial` of an unfinished increment, and one more read of each file beside a leftover.
