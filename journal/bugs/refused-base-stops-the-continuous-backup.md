# An export that the backup host cannot follow stopped the continuous backup

- **Found by:** an independent test of the guides. The runbook's merge ran on the host with the identity, and its result was moved into `BACKUP_ROOT`. Until the next nightly export, no write reached a backup.
- **Cause:** `telwick-backup follow` always took the newest full export. `export --follow` refused this one for its job key, so the task ended and killed the healthy follower. Each restart chose the same base.
- **Fix:** the task skips a base whose follower is refused, or fails beside an earlier one. It keeps the earlier follower, or starts from the next older export. If none remains, it exits 3 and says to take an export.
- **Failed attempt:** skipping alone would have kept a plaintext follower running for ever after `BACKUP_RECIPIENT` was set, since that failure was what restarted the task. So it still exits if the settings file has changed.
- **Test:** `TestFollowTaskSkipsAnExportThatItCannotFollow`.
- **Cost:** a skipped base is tried again only after a restart. The earlier base is not pruned until the next export replaces it.
