# A copy deleted the only copy of a write that its source had lost

- **Found by:** reading, and then a tester. One case resumed a checkpoint that was older than the lost write. The other copied 1,024 partitions into one.
- **Cause:** a process with a checkpoint ignored the history in its own lock, which only named jobs updated, every 2 s. A history above 128 KiB was cut to 256 heads, or dropped.
- **Fix:** a copy stores the source's heads in its lock before each write that depends on them, and every resume checks them, also with `--overwrite`.
  A lock with over 128 heads is divided. A lock of an earlier release that lacks heads needs `--overwrite` once.
- **Rejected:** packed heads only raise the limit to 5,000, and release 0.4.0 could not read them.
- **Test:** `TestResumeFromAnOldCheckpointKeepsTheWritesThatTheSourceHasLost`, `TestCopyRecordsEveryPartitionOfALargeSourceInOnePartition`, `TestCopyRefusesALockThatLacksPartsOfTheHistory`.
- **Cost:** while the source takes writes, a page that changes the destination first waits for a change of the lock, which concurrent pages share. That is one or two round trips.
