# One damaged byte in the log's archive made a node set its data aside

**Found by** an independent test that flipped a bit in a `.spare` file of a leader, and then started the follower for which it was kept.

**Cause.** Every failed read of the log stopped the node, and a checksum mismatch counted as proof that reopening cannot help. No restart reads the archive.

**Fix.** A failed read of an archived file is an `ArchiveError`, which never matches `ErrCorrupt`. The log discards the archive through that file, and removes the file instead of reusing it.

**Test.** `TestDamagedArchiveCostsOnlyASnapshot`.

**Cost.** The followers that needed those entries get snapshots.
