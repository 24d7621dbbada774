# A second recovery reused replica IDs and a term

- **Found by:** reading, during an independent test of recovery.
- **Cause:** a survivor that had missed a recovery added the gaps to its own counters, and so reached the values of that recovery. It also dropped that recovery's time.
- **Fix:** it continues from the newest known descriptor, and skips one gap of terms for each missed recovery.
- **Test:** `TestRecoverySkipsTheIDsAndTermsOfARecoveryThatTheSurvivorMissed`.
