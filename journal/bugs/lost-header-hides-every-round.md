# Without `continuous.json`, a partial import restored nothing

- **Found by:** an independent tester's lead.
- **Cause:** only the header gave the backup's start time, its segment count and its base.
- **Fix:** `import --allow-partial` takes the time from a round and the count from the file names, and reads the rounds as those of a backup whose base is lost. Its notice says to import the base first.
- **Test:** `TestPartialImportRestoresTheRoundsOfABackupWithoutItsHeader`.
- **Cost:** deletions are not applied, and the whole order is reported as missing.
- **Rejected:** finding the base by its back reference. Nothing would prove that it is the base of these rounds.
