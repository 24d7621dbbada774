# A cut-over exited 0 with an outdated value

- **Found by:** testers, with a few seconds of packet loss beside a released hold, and beside a clock that was 10 s ahead.
- **Cause:** a partition records no refusal. After a hold or the check of the issue time had refused a retry, `BatchWriter` repeated the write under a new request ID
  and the same lock generation. The first attempt then arrived, and applied.
- **Fix:** no write is repeated. After an unknown outcome, a copy takes a new generation of its lock, and repeats the page or the round.
  The limit of ten repairs starts again after a generation of ten minutes, so that it does not end a copy that follows for weeks.
- **Test:** `TestLateWriteOfACopyHasNoEffectAfterAHoldHasRefusedItsRetry`, `TestOnlyAnEarlyUnknownOutcomeNeedsNewAuthorityAndNoWriteIsRepeated`.
- **Cost:** one acquisition of the lock after each such outcome.
