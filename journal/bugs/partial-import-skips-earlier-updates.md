# `import --allow-partial` skipped the earlier updates of a failed export

- **Found by:** an independent test whose source was lost during a second update. Up to a quarter of the first update's records were absent, and no interval was reported.
- **Cause:** the files of all updates went through `selectLatest`, which drops a file that a later one overlaps. A native update holds only the changes since the previous one.
- **Fix:** every file of every update is read, in as many layers as overlap, and the highest version of a key wins. That also applies without any manifest.
  The model test added three cases: a file whose checkpoint is lost is now decoded, a lost or damaged one is named, and a leftover fragment no longer hides its whole file.
- **Test:** `TestReadersOfAnExportAgreeAfterEachKillAndEachDamage`.
- **Cost:** one open file for each update that overlaps an interval.
