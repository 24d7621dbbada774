# The status of a waiting partition named no node

- **Found by:** the simulation (seed 500589). A voter answered a fenced replica once, and died. The status did not say whom the partition waited for.
- **Cause:** `ListAwaitedNodes` named only the members that a rule needed, which could be none.
- **Fix:** it falls back to every member whose answer does not count, and a sole voter names itself. See [the design](../decisions/waiting-replicas.md).
- **Test:** `TestReplicaNamesVotersThatAnsweredAndThenDied`, `TestWaitNamesTheSilentVotersIfAllAreForcedLost`.
