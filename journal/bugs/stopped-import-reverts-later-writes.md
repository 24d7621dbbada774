# An import that had exited reverted later writes

- **Found by:** testers, on real processes. An import lost its packets to the leader, and was stopped or killed. Later puts were acknowledged, the kernel then retransmitted the request, and 3 keys had the imported value again.
  An import also repeated a write beside an attempt that could still apply, [as a copy did](late-write-after-an-unknown-outcome.md).
- **Cause:** only a successor revoked a grant, and a token lasted for its leader's term.
- **Fix:** a token expires 30 s after its issue, by the leader's monotonic clock. A renewal issues a new token, so a late renewal extends nothing. After a write with an unknown outcome,
  the process revokes its tokens in that partition before it repeats the write or exits. Where the leader does not answer, it waits for the expiry.
- **Test:** `test/jobrecovery/stopped_import_test.go`.
- **Cost:** one Raft entry and one confirmation by the controller for each partition that gets writes, every 15 s. So an import now stalls during an outage of the system partition.
  An import that fails while a partition is unavailable exits up to 30 s after its last grant there.
  4,000,000 lines into three nodes on 4 shared cores took 20.3, 21.1 and 21.2 s, and with release 0.4.0 24.1, 26.4 and 22.9 s, in alternating runs. Renewals in thousands of partitions were not timed.
- **Rejected:** ending a token with its connection, since the lost packets hide that end too. Revoking a token at any write of another client, which would starve an import beside a busy writer.
- **Remains:** the 30 s after a kill. The writes of release 0.3.0 have no token, and a leader cannot tell them from the batches of that release's other clients.
