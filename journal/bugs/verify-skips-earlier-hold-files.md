# `verify` passed a flipped bit in an earlier hold file of a continuous backup

- **Found by:** an independent tester's lead. The manual says that `verify` reads the files' contents, and the scheduled one names only the latest state.
- **Cause:** it decoded the hold files of that state, and compared only the sizes of the earlier ones. A restore with `--at` would have been the first to notice.
- **Fix:** it decodes the hold file of every round up to the state.
- **Test:** `TestVerifyOfTheLatestStateFindsAFlippedBitInEveryHoldFile`.
- **Cost:** `verify` reads each earlier hold file, and the indexes once more.
