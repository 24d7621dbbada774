# A continuous backup that had lost a file passed for intact

- **Found by:** an independent test, in two ways. After a killed follower's late upload, `backup list` and the follower missed the loss of a smaller change file.
  Without its last round, a backup restored the state before it, and `import --delete` removed the keys of that round.
- **Cause:** the check compared only the total size of all change files, which the uncommitted one raised. And nothing but the last round showed that it had existed.
- **Fix:** only the last file of a process can be uncommitted, so the check reads those rounds, and leaves out such files. That needs no new field and no key.
  After each round, the writer replaces an empty file that names it. A change file also shows that the round before it was committed, which helps the backups of earlier releases.
- **Test:** `TestReadersOfAContinuousBackupAgreeAfterEachDamage`.
- **Cost:** one more write and one deletion a round. A check reads two rounds for each restart of the follower.
- **Rejected:** a digest of the committed names, because any late upload would then need every round to be read. A marker at a clean stop only, because it misses a killed follower.
- **Not detectable:** the loss of every file since some time, which equals an older copy of the backup.
