# A node whose link dropped full packets was never named or repaired around

- **Found by:** an independent test with a packet filter. The node kept its replicas, and one crash elsewhere stopped 3 of 10 partitions.
- **Cause:** every health signal used small packets.
- **Fix:** after its handshake, a dial-back exchanges 9,000 bytes in each direction. A node is `inbound_blocked` once that has stalled after a quick handshake in four consecutive rounds, with no success from any peer.
- **Failed attempt:** counting each stall as a failed connection. A node that was catching up over a saturated link of 2 Mbit/s then became unready, which congestion could have done to all nodes at once.
- **Second path:** a wrong MTU between two nodes alone showed only as `under_replicated`, and was never repaired around. The receiving end already counted the other as flapping. A node now asks each such peer for dial-backs, and four stalls without a success make the link count as cut.
- **Cost:** 18 KB every 2 s for each node, and as much for each flapping peer. A link that carries no full packet is not examined, and leaderships stay until the repair.
- **Tests:** `TestNodeBehindAWrongMTUIsNamedAndLosesItsReplicas`, `TestWrongMTUBetweenTwoNodesIsNamedAndSeparatesTheirReplicas`, and `TestBriefLossOfFullPacketsBlocksNoNode` for the failed attempt.
