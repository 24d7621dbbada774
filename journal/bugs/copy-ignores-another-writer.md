# A cut-over ignored another writer in the destination

- **Found by:** an independent test of the jobs. After one put and one delete there during `--follow`, the copy reported that the destination had everything.
- **Cause:** a following copy read only the source's changes, and the destination accepted any writer.
- **Fix:** the lock refuses other writes until the copy has finished. See [the design](../decisions/destination-lock.md).
- **Test:** `TestOtherWritersFailUntilTheCopyHasFinished`.
- **Cost:** an abandoned copy needs `cluster unlock`.
