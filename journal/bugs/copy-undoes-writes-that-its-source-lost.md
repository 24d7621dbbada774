# A copy deleted the only copy of a write that its source had lost

- **Found by:** reading, and then a tester. One case resumed a checkpoint that was older than the lost write. The other copied 1,024 partitions into one.
- **Cause:** a process with a checkpoint ignored the history in its own lock, which only named jobs updated, every 2 s. A history above 128 KiB was cut to 256 heads, or dropped.
- **Fix:** a copy stores the source's heads in its lock before each write that depends on them, and every resume checks them, also with `--overwrite`.
  A lock with over 128 heads is divided. A lock of an earlier release that lacks heads needs `--overwrite` once.
- **Rejected:** packed heads only raise the limit to 5,000, and release 0.4.0 could not read them.
- **Test:** `TestResumeFromAnOldCheckpointKeepsTheWritesThatTheSourceHasLost`, `TestTakeoverKeepsAWriteThatTheSourceLosesDuringItsCount`, `TestCopyRecordsEveryPartitionOfALargeSourceInOnePartition`, `TestCopyRefusesALockThatLacksPartsOfTheHistory`.
- **Cost:** while the source takes writes, a page that changes the destination first waits for a change of the lock, which concurrent pages share. That is one or two round trips.
  `BenchmarkCopyOverDelay` with an added writer in the source gave these first passes, in alternating runs on 4 CPUs of a busy machine:

| Records, round trip | Release 0.4.0, records/s | After all of the copy's fixes |
| --- | --- | --- |
| 2,000, none | 18,800; 6,588; 12,448 | 12,722; 13,155; 15,493 |
| 2,000, 80 ms | 368; 350; 355 | 334; 337; 337 |
| 500,000, none | 224,574; 221,386; 225,903 | 184,364; 300,455; 184,556 |
| 500,000, 80 ms | 66,808; 64,474; 57,599 | 59,474; 65,088; 53,111 |

A suspended takeover could still [miss such a loss](takeover-replaces-a-newer-history.md).
