# A recovery continued from a bad block, and never used the intact copy beside it

**Found by** an independent test of recoveries. After a recovery with every quorum `present`, up to 5 of 16 partitions kept one voter, refused every put, and failed scans.

**Cause.** The planner cannot know of unread damage. The other copies became retained spans, which served no patch, and the damaged replica asked only its members. The snapshot that would have added one had to read the bad block.

**Fix.** The recovery's record in the descriptor names the nodes that held the interval. Their retained spans keep the hashes of their last writes, and the replica asks them for patches until it has three voters.
The rebuilt replica inherits its file marks, so a peer that lacks only later writes serves too. A span that differed from a majority serves none.

**Failed attempt.** Inheriting the marks alone still failed on real processes in 4 of 9 runs. The power cut had taken the unflushed marks, and the replay of the plan set none. It now marks the files first.

**Not built.** Choosing another source in a second recovery. A patch loses no write, and that could.

**Test.** `TestRebuiltPartitionIsPatchedFromAReplacedReplica`.

**Cost.** Up to 2 KiB for each retained span, and a few node IDs in each record of a recovery.
