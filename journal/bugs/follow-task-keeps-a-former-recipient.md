# The task `follow` went on with a former recipient

- **Found by:** an independent test of the change that skips a refused base. With `BACKUP_RECIPIENT` in a second file, the task skipped every encrypted export, and its continuous backup stayed in plaintext.
- **Cause:** it noticed changed settings only by the text of `backup.env`.
- **Fix:** it also compares the values that the file yields.
- **Test:** `TestFollowTaskSkipsAnExportThatItCannotFollow`, which now sets the recipient in a second file.
- **Cost:** the task evaluates the settings again whenever a follower exits.
