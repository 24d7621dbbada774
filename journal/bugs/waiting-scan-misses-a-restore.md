# A scan that waited for a partition missed a restore

**Found by** an independent test on real processes. `scan` and `export` waited for a partition, and exited 0 without a key that was acknowledged before their start.
Either every disk was restored, and one voter that had missed the put did not reboot. Or two voters were restored, and `cluster recover` continued with the quorum `present`.

**Cause.** One voter that had not rebooted was enough to rule out a restore, although the write can be on the other two. For a partition with under three voters, any node was enough.

**Fix.** Only a majority of voters has every acknowledged write, so only a majority vouches. Each place that let one node stand for a partition follows that:

| Place | Now |
| --- | --- |
| A late first answer | Needs a majority of the voters, however many the partition has |
| The uptime in a reply, which spares a healthy scan any further request | Counts only since the present leader, since a restored majority must elect one. The client counts at most 3 s of it, which covers a paused leader and nodes of 0.4.0 |
| A voter that a move adds | Inherits the time that a majority covers, which the leader asks for during the transfer. Below feature level 3 it inherits the leader's, as before |
| The voter that a recovery creates | Inherits the time that a majority of the former voters covers |
| The verification of a range's history, while its partition is unavailable | Answers `unavailable`. It had passed if any node had not rebooted |

The third row also ends a false alarm: a leader that had rebooted made the added voter no witness, although the other two were.

**Failed attempts.** The limit of 3 s alone missed a restore that took less. A recovered voter that was no witness at all failed jobs that had started after the reboots
(`TestScansContinueAcrossARecoveryWithAQuorum`). A promotion that waited for every voter's answer was delayed by a second beside a paused one.
Making a witness write before it vouches cannot help: the voter is dead from its snapshot on, so its restored disk equals its present one.

**Tests.** `TestWaitingScanFailsAfterARestoreOfTheVotersThatHadAWrite`, `TestWaitingScanFailsAfterARecoveryFromAVoterThatLacksAWrite`,
`TestVoterThatLacksALostWriteIsAWitnessOfAnUnavailablePartition`, `TestVoterThatALeaderWithoutALostWriteAddsIsNoWitness`, `TestVoterThatReplacesAWitnessIsAWitness`, `TestRangeHistoryHasNoVerdictWhileItsRestoredPartitionIsUnavailable`.

**Cost.** A scan or job that starts while most of a partition's machines are rebooting fails, where all had to be before. The replies are those of the restore above. A restart of processes still fails none.
A first answer after an election or after 3 s costs a request to the voters for their uptimes. A move sends one more message to each voter.
