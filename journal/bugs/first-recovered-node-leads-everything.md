# The first node to recover took every leadership

- **Found by:** an independent test under load. After every node had been slow for 40 s, one led 19 of 19 partitions.
- **Cause:** a leadership moved to any healthier voter, without a limit.
- **Fix:** a slow or full leader keeps a partition while `affectsEveryQuorum` holds, since each write would wait for such a node anyway. See [the design](../decisions/node-health.md).
- **Test:** `TestFirstNodeToRecoverFromACommonFaultTakesNoLeaderships`.
