# A replica acknowledged entries that contradicted its committed ones

**Found by** starting the third node after a [false `--trust-disk`](false-trust-loses-writes.md), in virtual time.

**Symptom.** That node had the only copy of the lost writes, and became ready with no alarm. Beside a shorter log of the leader it could never lead. Beside a longer one, nothing kept its records for salvage.

**Cause.** Raft answers an append below its commit index with that index, without comparing terms. The leader then counts the replica as holding entries that it lacks.

**Fix.** The replica compares those terms first. If a leader of its own or a later term differs, it leaves service, raises an alarm, quarantines its records and is rebuilt.

**Test.** `TestReplicaWithCommittedEntriesThatItsLeaderLacksIsQuarantined`.

**Cost.** One term lookup in memory for each committed entry that is sent again.

**Limit.** It sees nothing if the replica had not stored the commit index of the lost writes. A snapshot that comes first is [checked separately](false-trust-reuses-terms.md).
