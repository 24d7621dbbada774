# A restarted node was ready before it had caught up

- **Found by:** two independent tests of rolling restarts. `/readyz` was 200 with 1.1 of 48 missed megabytes received, and also while a replica waited for a snapshot that never came. Stopping the next node then failed every put.
- **Cause:** a replica counted as behind only for 1 s after an append that showed a lag of over 64 entries. Entries can be large, and a follower beyond the leader's log gets only heartbeats.
- **Fix:** until the node is first ready, each replica must pass a read barrier. The longest log among the fence's answers was not chosen: it can end in entries that never commit, and is older than the barrier. A partition that has no leader for 5 s is not awaited, or it would take the node out of the load balancer for all others.
- **Test:** `TestRestartedNodeIsReadyOnlyWithEveryMissedWrite`. Without the fix, the node is ready at index 62 of 73.
- **Cost:** one read barrier for each replica at a start. `/readyz` waits up to 1 s for them; without that, its first answer after `cluster init` was 503.
