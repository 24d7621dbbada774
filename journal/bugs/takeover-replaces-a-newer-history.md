# A suspended takeover deleted the only copy of a write that the source had lost

- **Found by:** reading, as the remainder of [an earlier fix](copy-undoes-writes-that-its-source-lost.md). A test on virtual time then deleted the record.
- **Cause:** a takeover read the lock, checked the source's history in it, and replaced the lock with its own history. The predecessor stores its history under an unchanged
  generation, so the replacement's condition did not notice a newer one.
- **Fix:** a takeover first changes only the generation of each held lock, which stops the predecessor. It then reads the history, checks it, and replaces it.
  That lock change needs feature level 3. Below it, the check still follows the takeover of the record, and the gap is one read of the source.
- **Rejected:** a condition on the history, because a running predecessor changes that twice a second, and could starve a distant takeover.
  A predecessor that confirms its record before each write would need the system partition for every page.
- **Test:** `TestTakeoverKeepsAWriteThatTheSourceLosesJustBeforeItsLockChange`.
- **Cost:** a resume or a takeover sends one more lock change to each partition, and without `--delete` reads the locks and the source's heads once more. A pass is unchanged.
