# One lost response to a heartbeat failed a segmented export

- **Found by:** an independent test of the backup commands. The bucket stored a heartbeat and answered with an error. The segment then exited 3, or left the file behind, so that the others reported it as silent.
- **Cause:** the retry of the conditional write met its own file, and took that for a failure. The change file of a continuous backup had the same mistake.
- **Fix:** the name is random, so its existence counts as success. A file whose creation or deletion fails is deleted before the next one, and at the exit.
- **Test:** `TestBackupsAdvanceIfTheFirstResponseToEachWriteIsLost`.
- **Cost:** none.
