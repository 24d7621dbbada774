# A woken export stopped its successor

- **Found by:** an independent test that paused exports. One that woke just after a takeover exited 3, its successor exited 2, and nobody wrote the manifest.
- **Cause:** the catch-up has a lease of its own. The new owner took any further checkpoint there for a live writer, even the last one of a process that was exiting.
- **Fix:** the owner of an export or a merge retries a catch-up that is taken, since the other process stops at its next commit to the main log.
  A released checkpoint ends the wait for any lease. An export commits once more before its manifest, so a process that was taken over does not finish it under its successor.
  Taking the catch-up without waiting was not chosen: the woken process could do the same to its successor.
- **Test:** `TestWokenExportDoesNotStopItsSuccessor`, `TestSessionThatEndsDuringTheWaitIsTakenOver`.
- **Cost:** one more checkpoint for each export.
