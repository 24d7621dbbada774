# An import derived its job and its refusals from the command, not from what it reads

- **Found by:** testers, on real processes. An import with `--at` did not take over from a paused one of the same cut, which later reverted 2,825 of 3,000 writes and exited 0.
  A resumed import was refused because the latest state, which it does not read, was no cut. By reading: an import with an unwritable checkpoint superseded a running one, and then exited 2.
- **Cause:** the job's identity contained the text of `--at`, and the time of a merge. `CheckCut` ran when the backup was opened, before the checkpoint had selected the state. The first write of the checkpoint followed the takeover.
- **Fix:** the identity is that of the backup. An import and a merge check the state that they will read, and a resumed import also opens a backup whose last rounds are damaged. The checkpoint is tested before the takeover.
  An import also ends the job under which release 0.4.0 runs the same command, so a process of that release is still superseded, and its checkpoint still resumes.
- **Test:** `test/continuous/import_state_test.go`, and `TestImportThatCannotWriteItsCheckpointLeavesARunningOneAlone`.
- **Cost:** two imports of different states of one backup, with one selection, can no longer run together. An import with `--at` makes two more calls to the controller.
- **Remains:** a continuous backup and a merge of it are two jobs, because the merge's manifest does not name the backup. So are any two exports.
