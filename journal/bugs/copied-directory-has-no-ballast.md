# A copied data directory had no ballast

- **Found by:** an independent test of operations. After `cp -a`, a full disk and a restart, the node could not open its data, and deletes failed.
- **Cause:** the ballast's files had a size of 0, so their copies held no space, and they were counted by name.
- **Fix:** they have their real size, and one that lacks its blocks is allocated again. See [the design](../decisions/node-health.md).
- **Test:** `TestSmallCopiedDataDirectoriesReopenOnTheirBallast`, `TestBallastFilesThatHoldNoSpaceAreAllocatedAgain`.
