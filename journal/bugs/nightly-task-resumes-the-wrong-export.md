# The nightly task took no backup beside an export that it could not finish

- **Found by:** an independent test of the backup commands. Beside an unfinished merge, `telwick-backup export` exited 2. After a restore of every disk, it exited 3 for 12 hours.
- **Cause:** it always resumed the last unfinished full export under the root.
- **Fix:** it starts a new export if the resume is refused or reports lost writes. After any other failure it keeps the progress for the next retry.
- **Test:** `TestExportTaskStartsAgainIfItCannotResume`.
- **Cost:** a second run of the task beside a running one takes a second export.
