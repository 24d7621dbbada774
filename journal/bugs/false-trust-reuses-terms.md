# A falsely trusted disk used Raft terms again

**Found by** an independent test of restored disks.

**Symptoms,** once the node with the [lost writes](false-trust-loses-writes.md) had returned:

| Its last term | Result |
| --- | --- |
| Equal to the others' | Both histories stayed in service, and reads changed with the leader |
| Higher, after a move in the second history | It led with the old members. It and the added replica took turns to replace the third, which wrote a quarantine file each second |
| Higher, after a split, beside a voter of 195fd36 | The partition stopped, and `partition recover` refused until that voter was upgraded |

**Cause.** The restored replica had forgotten its terms, so the second history's first term was not above those of the first.

**Fix.** After a start with the flag, a replica that has had no leader restarts the first election that has a pre-vote, at the Unix time of that start in milliseconds.
Every quorum of the second history includes that replica, so the returning node loses. Raising the term at the start instead would depose a working leader at each restart.

- The returning replica's writes are now always the ones to go, and a snapshot replaced them without a copy. It is now quarantined first if the snapshot's history provably lacks its last write.
- A recovery's term can now be below that of the replaced voters, so a route ignores leader hints from before its recovery.

**Tests.** `TestWritesAfterAFalselyTrustedDiskSurviveTheReturningNode`, `TestLeaderHintFromBeforeARecoveryIsIgnored`.

**Cost.** One more round in such an election, and up to five more bytes for each term in the partition's log and messages from then on.

**Still open.** A node that is resumed with its memory needs no flag, and one whose clock is behind gets no higher term. All three symptoms remain possible then.
`TestHistoriesWithEqualTermsConvergeAfterARestoredMarker` and `TestContradictedMajorityKeepsItsWrites` expect the failure. The [repeated quarantine](replica-is-quarantined-repeatedly.md) and a [rollback](rollback-forgets-the-trusted-term.md) have their own tests.

**A restart without the flag** before the first election forgot that term, as a second independent test showed. The lineage record now keeps the time of the latest trusted start.
The test is `TestWritesAfterAFalselyTrustedDiskSurviveARestartWithoutTheFlag`.

**A slow first election.** Voters that start together raise the term in turn, each to its own clock. Those rounds counted as failed attempts, whose backoff once delayed a leader by 2.5 s and failed a simulated restart.
A term that rises by more than one now resets the backoff. The test is `TestTrustedQuorumElectsALeaderWithoutABackoff`.
