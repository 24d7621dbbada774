# `import --allow-partial` restored held records without their holds, and did not say so

- **Found by:** an independent test that imported two of three segments, and an export without its manifests. Every held key could then be deleted.
- **Cause:** the holds of an unfinished export came from its last checkpoint alone, and the search of data files skipped hold files.
- **Fix:** the newest hold file of each segment applies, from the logs and manifests of the passes and the updates. So does each hold file that decodes and that no log names.
  The import warns of one that does not decode, and of the part of the order whose holds are unknown.
- **Test:** `TestReadersOfAnExportAgreeAfterEachKillAndEachDamage`.
- **Cost:** without logs, the order of the hold files is unknown, so a hold that was released during the export can come back.
