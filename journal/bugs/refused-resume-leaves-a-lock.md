# A refused resume of a finished copy left the live destination locked

- **Found by:** a tester, who wrote to the destination while the resumed copy counted keys. It exited 2, with 7 of 8 partitions locked.
- **Cause:** the list of locks to restore after a refusal omitted all locks of the same copy, also its finished ones.
- **Fix:** it omits only those that the copy holds.
- **Test:** `TestRefusedResumeOfAFinishedCopyLeavesNoLock`, with the write at each request of the copy.
- **Cost:** none.
