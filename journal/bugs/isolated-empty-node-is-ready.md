# An isolated node without replicas stayed ready

- **Found by:** an independent test of network faults. Every put through the node failed, `/readyz` was 200, and the status had no problem.
- **Cause:** isolation came only from the nodes that share a partition.
- **Fix:** a node without such peers is isolated once two reachability probes in a row have had no answer from any node.
- **Test:** `TestIsolatedNodeWithoutReplicasIsNotReady`.
