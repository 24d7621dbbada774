# After a restore of every disk, a resumed import counted its deletions twice

- **Found by:** `TestImportIsCompleteAfterExitCodeZero`, in 1 of 350 seeds, which had an exact `--max-deletes`. The import exited 2 after writes, below its real limit.
- **Cause:** a resume looked for lost writes only if the record had lost its reservation. Otherwise it took over with the checkpoint's count, and noticed the restore later.
  It then saved a count of zero, but the next process took the higher count from the record.
- **Fix:** every resume of `import --delete` checks the destination before it chooses its count, and also starts from zero if its predecessor has seen a restore.
- **Test:** `TestImportCountsItsDeletionsFromZeroAfterARestore`.
- **Cost:** one more request to each partition for a resume, and a new count of the keys after a loss.

A process without the latest checkpoint may not see the loss. It can then count a deletion twice, and stop at the limit.
