# After a resumed memory snapshot and a move, a replica is quarantined repeatedly

**Found by** an independent test of restored disks.

**Symptom.** A replica moves in the history since the restore, and the node with the lost writes returns with a higher term. The partition serves nothing, and one node writes a full quarantine copy in each round.

**Cause.** The returning node leads with the old members, and contradicts that node's replica. The added replica, which it does not know, rebuilds it. Nothing bounds the rounds.
[A term from the clock](false-trust-reuses-terms.md) prevents this after `--trust-disk`, but a node that is resumed with its memory needs no flag.

**Failed attempts.** [Two rules that refuse the snapshot](lost-move-resumes-the-lost-history.md) made other cases worse. A lost move causes such rounds too, also after `--trust-disk`.
The loop ends if the added replica wins an election, or the returning node is declared lost.

**Test.** `TestReplicaIsNotQuarantinedRepeatedlyAfterARestoredMarkerAndAMove` expects the failure. It opens the added replica's link only for each snapshot, which decides the race of the elections.

**Fixed:** [a fork now stops](../decisions/undeclared-forks.md) until a recovery, and the test asserts that.
