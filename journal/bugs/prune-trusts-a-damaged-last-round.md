# A prune trusted a continuous backup with a damaged last round or header

- **Found by:** an independent test of the jobs. After one flipped bit, prune deleted the newest export that could be restored.
- **Cause:** the check decoded only the rounds before the last, and did not compare them with the header.
- **Fix:** it reads the last round too, with the function that a restore uses.
- **Test:** `TestContinuousBackupWithADamagedLastRoundOrHeaderSupersedesNothing`.
- **Cost:** one more read for each segment.
