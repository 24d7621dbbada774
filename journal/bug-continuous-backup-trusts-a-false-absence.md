# A continuous backup trusted a false absence

- **Found by:** leads of an independent test with faults of object storage, reproduced with a mock store.
- **Cause:** an empty listing of the last rounds selected an earlier state as the latest. One 404 after a lost response made a writer take its own round for another's, and delete its change file.
- **Fix:** a reader also asks for the round after the last listed one. A writer deletes its change file only once it has read another writer's round.
- **Test:** `TestFalseEmptyListingSelectsNoEarlierRound`, `TestFalseAbsenceAfterALostResponseDeletesNoChangeFile`.
- **Cost:** one request for each segment when a backup is opened. Elsewhere, a 404 still counts as an absent file.
