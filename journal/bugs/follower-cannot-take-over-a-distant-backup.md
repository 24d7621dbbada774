# `export --follow` could not take over a backup in a distant bucket

- **Found by:** an independent test with 80 ms for each request to object storage. The second process exited, and the first went on.
- **Cause:** each attempt downloaded up to 100 rounds between finding the last one and claiming the next, which took longer than a round of the running process.
- **Fix:** a further attempt downloads only the rounds that are new.
- **Test:** `TestTakeoverSucceedsIfReadingTheRoundsTakesLongerThanARound`.
- **Cost:** none.
