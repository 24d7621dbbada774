# A continuous backup trusted a false absence

- **Found by:** leads of an independent test with faults of object storage, reproduced with a mock store.
- **Cause:** an empty listing of the last rounds selected an earlier state as the latest. One 404 after a lost response made a writer take its own round for another's, and delete its change file.
- **Fix:** a reader also asks for the round after the last listed one. A writer deletes its change file only once it has read another writer's round.
- **Test:** `TestFalseEmptyListingSelectsNoEarlierRound`, `TestFalseAbsenceAfterALostResponseDeletesNoChangeFile`.
- **Cost:** one request for each segment when a backup is opened. Elsewhere, a 404 still counts as an absent file.

## The header, and the second listing

- **Found by:** leads of a later independent test, reproduced with a mock store.
- **Cause:** after one false 404 for `continuous.json`, a writer deleted the round that it had just committed. A reader trusted the listing with which it replaced a false one.
- **Fix:** the writer deletes only if a listing has its round and lacks the header. The reader confirms up to three listings.
- **Test:** `TestFalseAbsenceOfTheHeaderDeletesNoRound`, `TestTwoFalseListingsSelectNoEarlierRound`.
- **Cost:** requests only after an absent header, or if a round follows the listed ones.
