# The Go client took no proxy when only its small requests reached a node

- **Found by:** an independent test of the clients. Behind a firewall that dropped new connections, or a link that dropped full packets, writes ended with `ErrOutcomeUnknown` after 30 s.
- **Cause:** the probe of the direct path was an empty get on the established connection for small requests, so it passed where the request did not.
- **Fix:** a probe carries 9,000 bytes in each direction. After a large request has gone unanswered, or its dial or that of a page has failed, the direct path must pass on the connection for large requests, or on a new one.
- **Cost:** up to 45 KB a second for each node that leaves requests unanswered. A node of the previous release answers without padding, so only the way to it is checked.
- **Test:** `TestWritesTakeAProxyIfOnlySmallRequestsReachTheLeader`.
