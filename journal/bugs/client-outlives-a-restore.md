# An open Go client kept failing after a restore of every disk

**Found by** a review of the documented limits, and an independent test of the clients.

**Symptom.** After a restore from before a split, 26 of 100 puts failed until the program restarted. After one from before a
recovery, the client refused every answer for that interval.

**Cause.** Routes and recovery epochs only ever advanced in a client, so nothing that the restored cluster said could replace them.

**Fix.** If nodes reject a route for 2 s without offering a newer one, the client replaces its table with a whole directory, at most
every 10 s. Routes are hints, so that is safe, with one exception: the parts of a write that a split has divided share an ID, and the
restored parent would acknowledge the second as a duplicate. Such a part keeps its own route, and [the parent refuses it](divided-write-is-taken-for-a-duplicate.md). Failing it at a reload was the first attempt,
but a slow split alone can cause a reload, and then failed a write in a healthy cluster.

A recovery cannot be forgotten by a directory, because the replaced replicas have an old one too. The client forgets it when a
node that had the recovered replica answers a later request from before the recovery.

**Tests.** `TestOpenClientFollowsARestoreOfEveryDisk`, `TestRepliesFromBeforeASeenRecoveryAreRefused`,
`TestDividedWriteIsNotAcknowledgedByARestoredParent`, `TestDividedWriteOutlastsAReloadOfAnOutdatedDirectory`.

**Cost.** One whole directory for each client every 10 s while a route keeps being rejected.

## The recovered replicas had moved

**Symptom.** A client that had seen the recovered partition only on nodes without a replica of it after the restore kept refusing it.

**Fix.** At a reload, the client asks those nodes, and forgets the recovery if every one redirects to a route from before it. One does not suffice: its disk alone may be old.

**Tests.** `TestOpenClientFollowsARestoreThatUndoesARecoveryAndItsMoves`, `TestOpenClientFollowsARestoreFromBeforeARecoveryAndAMoveOfEveryReplica`,
`TestRecoveryHoldsWhileOneOfItsNodesIsUnreachable`.

**Cost.** One request to each of those nodes for each such partition, at most every 10 s.

**Still open, and impossible to fix.** The client keeps refusing while one of those nodes is unreachable, as it is for good if it joined after the snapshot. A client that is cut off together with
the replaced replicas gets the same answers, and would read stale values if it accepted them. `TestOpenClientFollowsARestoreFromBeforeTheNodesOfARecoveryJoined` expects that failure.
