# A Go scan misses a recovery before its first page (open)

- **Found by:** an independent test of the clients. While the first partition was unavailable, the second was recovered. The scan returned 1,488 of 2,000 records and no error.
- **Cause:** `recordAnswerLocked` takes `earlierRecoveries` at the first answer, however late. By reading, the HTTP examples do too.
- **Fix left to try:** take them after `initialWatermarkDelay` at the latest.
- **Test:** none yet.
