# A recovery evicted a slow node that was up

**Found by** an independent test of recoveries. With 1,000 partitions and a slow disk or uplink, `cluster recover --yes` exited 0 without that node, and lost 503 acknowledged records.

**Cause.** A node was absent unless its report arrived within 3 s, and a report grows with the node's replicas. The last check before the seal allowed that report 1 s.

**Fix.** A handshake on a new connection decides whether a node runs, in both places. A node that runs gets 20 s for its report, as for its seal. Otherwise the attempt fails and changes nothing.
The command also refuses to evict a node that answers it but not the coordinator, unless the present nodes become a new cluster.

**Rejected.** A small request on the pooled connection, which would wait behind an earlier report.

**Test.** `TestRecoveryKeepsANodeWhoseReportIsSlow`, `TestRecoveryRefusesToEvictANodeThatAnswersTheCommand`.

**Cost.** One handshake for each node and survey. A running node that cannot report, as with a stalled disk, blocks a recovery until it is stopped.
