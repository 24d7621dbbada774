# After a cut, deleted values outlasted `purge-after` and a decommission

**Found by** an independent test that loaded records, made a cut, and deleted some of them after the cut had expired.

**Cause.** A rewrite deleted rows that shared a memtable with the cut's pin, so the flush kept them in one table with their deletion. The epoch then had no visible row, and got no deletion of its own.
Pebble's compaction only moves a table that overlaps no other. The purge counted the epoch as erased without looking.

**Fix.** The purge lists the tables of the expired epochs after its compaction. If one has rows, it deletes the epochs again and repeats the compaction. They count as erased only when none has.

**Test.** `TestRowsThatAFlushHasKeptForAPinLeaveTheDiskInTime`.

**Cost.** One listing of tables for each purge window, and one more flush in this case.
