# The gateway disconnected scanners that kept reading

- **Found by:** an independent test of the gateways. Of 40 HTTP scanners on a link of 100 Mbit/s, 27 lost most of their pages, and one got no record.
- **Cause:** while others waited, a connection had to sustain 1 MiB/s, which is more than its share of such a link. A blocked write also showed no progress.
- **Fix:** the rate is 16 KiB/s, below which the largest value would exceed the minute of a transfer anyway. On Linux, the bytes that the peer has acknowledged count as progress.
- **Test:** `TestTransferIsJudgedByTheRateOfItsConnection` at 100 KiB/s, `TestSlowGRPCReaderKeepsItsConnection` and `TestPeerThatReadsDuringOneBlockedWriteMakesProgress`.
- **Cost:** slow clients keep their memory for up to a minute, so others may get `overloaded` in their place.

## Second cause: the node's own network queue

- **Found by:** a rerun of the same test, in which 13 to 22 of about 650 pages were still cut off.
- **Cause:** `TCP_INFO` at 10 of 13 disconnections showed an open receive window, at most one segment in flight and the state CWR. The host's full `tbf` queue had dropped a packet, and Linux then sends one segment every 500 ms until the state ends. The other three were new connections that BBR held below 16 KiB/s.
- **Fix:** a sample in the state CWR, with unsent bytes that fit the peer's window, adds no deficit. Six runs had no disconnection, and clients that read nothing were still closed about 1 s after their buffers had filled.
- **Test:** `TestStallInTheSendQueueIsNotChargedToThePeer`.
- **Cost:** a peer that disappears in that state keeps its page for one more retransmission timeout.
- **Limit:** losses elsewhere on the path that stop a connection for a second look like a peer that is gone, and [still cost the page](packet-loss-costs-a-slow-reader-its-page.md).
