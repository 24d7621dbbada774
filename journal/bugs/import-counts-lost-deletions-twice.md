# An import counted lost deletions twice

- **Found by:** an independent test of the deletion limit. After a restore of every disk, each resume of `import --delete` exited 2 with 900 extra keys under a limit of 1,000.
- **Cause:** the checkpoint still counted the deletions that the cluster had lost. A recovery had the same effect.
- **Fix:** the count starts from zero after either, as a copy's does. A segment of either job keeps its run ID, so the shared count does not charge it twice.
- **Also fixed:** a resumed segment of `copy --delete` exited 3 after the recovery of a partition that it shared with another segment.
  Its count of the others' keys found that recovery outside the loop that repairs one.
- **Test:** `TestDeletionsThatTheDestinationLostAreCountedOnce`.
- **Cost:** the deletions that were not lost leave the count too.
