# Lost deletes went unreported, and their evidence was erased

**Found by** an independent test of recoveries after an upgrade. A recovery lost 300 deletes, a node that had them returned, and the status showed no `lost_writes`.

**Cause.** The judge looked for deletes only if the two histories had a shared version. They have none after a recovery if their last shared branch precedes feature level 2, or after 128 leaders.

**Fix.** Without a shared version, a live key that the quarantined data lacks is an unproven deletion if its version precedes the end of the quarantined history.
If the cluster continues that history, no such key exists, so the rule adds no false report.
A log without its store has no history. Each key that it deletes, in an entry that the cluster is not known to have, is an unproven deletion if the cluster has that key.

**Still open.** Data with neither a readable history nor the delete in its log has no end version and no known bounds, so every later key would pass for a lost deletion. Keeping it whole would keep deleted values after every corrupt store.

**Test.** `TestLostDeletionIsKeptWithoutASharedVersion`, `TestLostDeletionInALogWithoutAStoreIsReportedAndKept`.

**Cost.** In those cases the judge reads every live record of the interval. A log without its store takes memory for its deleted keys.
