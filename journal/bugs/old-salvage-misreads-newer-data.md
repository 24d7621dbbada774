# `salvage` of an earlier release misread newer data

**Found by** an independent test of the operator's tools. On a directory of feature level 2, `salvage` of 0.3.0 exited 0 with "0 problems". Over 1,100 of 10,000 values were garbage, and 50 refused batches had applied.

**Cause.** Only the identity file's version carried the level, and `salvage` does not read that file, since it may be the damaged one. The old replay ignored the fields of log entries that it lacked.

**Fix.** Before a node stores a required level of 3 or more, it creates the empty directory `v3` in its data directory, and in the state directory, which a quarantine renames. Every release refuses a `v` name above its own version, in the server and in `salvage`. This build refuses `v4`.

**Rejected.** A higher version of the log's files: the old `salvage` takes that for one damaged file, reports a problem, and still writes an export of the store. A check of the identity's version protects only against later levels, and not if that file is lost.

**Not fixable.** A directory at level 2 must still open in 0.4.0, which refuses any such name, so `salvage` of 0.3.0 still misreads it. The guide to older releases says so.

**Test.** `TestSalvageOfAnEarlierReleaseRefusesDataOfTheNewestLevel`, with both releases, on created, upgraded and quarantined directories.

**Cost.** Two inodes, and four directory syncs once.
