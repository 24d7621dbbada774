# Large puts to an unavailable partition blocked those to healthy ones

**Found by** an independent test of the Go client.

**Symptom.** While 16 puts of 1 MiB waited for a partition without a quorum, a put of 200 KiB to another partition of the same leader failed after 30 s.

**Cause.** A large put held its part of the node's window of 4 MiB through all of its retries. The wait for the window also had a timeout of its own.

**Fix.** A put leaves the window at its first failure that is no overload or full disk, and has one deadline.

**Test.** `TestLargePutsToAnUnavailablePartitionDelayNoOther`.

**Cost.** The puts that waited through an election reach the new leader together, which may refuse some as overload.
