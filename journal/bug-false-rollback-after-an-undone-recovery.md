# False rollbacks after a restore undoes a recovery (open)

- **Found by:** an independent test of the clients. An open Go client reported rollbacks in a scan that started after the restore.
- **Cause:** it keeps routes of the recovery that the restore has undone.
- **Fix left to try:** reload the directory when an accepted reply precedes its route's recovery.
- **Test:** none yet.
