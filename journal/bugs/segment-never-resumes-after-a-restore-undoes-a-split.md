# A segment of a copy exited 3 on every run after a restore had undone a split

- **Found by:** the copy model of `test/jobmodel`, with the seed 2755561526. Reruns did not repeat it, so the cause was derived from its history and the code.
- **Cause:** a checkpoint can have a head for the right side of a split beyond its segment. `TakeRollbacks` gets watermarks that are limited to the segment,
  so it did not verify that head. After the restore, one partition owned both sides, and its first page reported the loss. The restore had also erased
  the lock, so that page was the check for an empty destination, which precedes the first save. Each run therefore started from the same checkpoint.
- **Fix:** if there is such a head, `TakeRollbacks` also observes the whole partition at the end of the segment.
- **Test:** `TestTakeRollbacksCoversASavedHeadBeyondTheSegmentAfterARestoreUndoesASplit`, which constructs the saved heads.
- **Cost:** one more request when a process with such a head takes its segment over.
