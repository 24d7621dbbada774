# A stopped export deleted its own files

- **Found by:** an independent test of the backup commands. After SIGTERM in the catch-up, 0 of 15.6 MB of committed data files remained, and the resume repeated the whole pass.
- **Cause:** the pass committed its merged files, and kept their list. A failed catch-up committed that list again, so each file replaced, and thereby deleted, itself.
- **Fix:** the change to fragments (export-fragments.md) had already removed the cause. Nothing is merged after the pass, `takeStaged` hands each file out once, and a failed catch-up releases the export without files.
- **Test:** `TestFailedCatchUpKeepsTheFilesOfThePass`, which fails on the last release.
- **Cost:** none.
