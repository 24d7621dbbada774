# Requests for a partition without a quorum held all gateway memory

- **Found by:** an independent test of the clients. Beside 40 HTTP scanners of such a partition, each page of a healthy one took 5 s or got 429.
- **Cause:** a page or a large write kept its lease through 5 s of retries, and 11 leases fill a budget.
- **Fix:** a request that holds a lease is cancelled, with a retryable error, once others wait and its client knows that most voters of its partition are down or disconnected. A limit for each partition was rejected: two dead nodes usually stop many partitions.
- **Test:** `TestPartitionWithoutQuorumLeavesGatewayMemoryForOthers`.
- **Cost:** such a request fails sooner. Requests still keep their leases until silent nodes count as down, and while a partition waits although most of its nodes answer.
