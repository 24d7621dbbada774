# A prune deleted exports that a damaged continuous backup did not replace

- **Found by:** an independent test of the backup commands. With one round truncated, the backup counted as finished and displaced the only restorable export. With `continuous.json` missing, its base was deleted.
- **Cause:** only the names of the rounds were checked, and a directory with rounds alone was not taken to need a base.
- **Fix:** the check decodes the rounds that have no index yet, whose files are the only copy. Rounds without a header stop the prune, as any increment with an unknown base does.
  Reading every index was not chosen: they hold the filters of all changed keys, and the runbook lists the backups every few minutes. Damage to both a round and its index is found only by `verify`.
- **Test:** `TestContinuousBackupWithADamagedRoundSupersedesNothing`, `TestContinuousBackupWithoutItsHeaderKeepsItsBase`.
- **Cost:** `list` and `prune` read up to 99 more files for each segment of a continuous backup.
