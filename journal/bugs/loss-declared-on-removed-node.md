# A loss that a decommissioned node confirmed had no effect

- **Found by:** an independent test of the recovery runbook. `node declare-lost --force` exited 0, and `partition recover` still refused.
- **Cause:** a provisional loss is stored on the node that takes the request, and commands ask only members.
- **Fix:** a removed node refuses with a retryable error, so the command goes to its next endpoint.
- **Test:** `TestDecommissionedNodeLeavesALossToTheMembers`.
