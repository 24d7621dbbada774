# `backup list` called a continuous backup `finished` although a hold file was missing

- **Found by:** an independent test that listed an encrypted backup without its key.
- **Cause:** only a round's compressed content named its hold file, and an outline lacks that. With a key, only the last round's file was checked.
- **Fix:** a round and an index repeat the names and sizes of their hold files as public fields. Once a hold file has been replaced, `backup list`, `verify` and the follower check the earlier ones too.
  The outline of a round of 0.4.0 shows only that it has a hold file, so the directory must then have one.
- **Test:** `TestReadersOfAContinuousBackupAgreeAfterEachDamage`.
- **Cost:** none while the holds do not change. Otherwise each check reads the indexes, 173 for each day and segment.
