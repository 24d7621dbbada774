# A node that was behind in many partitions kept losing its Raft connections on a slow link

- **Found by:** an independent test at 4 Mbit/s. The node received 38 MB for 6.5 MB of missed writes, and lost 18 to 38 connections.
- **Cause:** all waiting small envelopes formed one frame of up to 8 MiB, with pings and pongs behind it. The connection timed out in the middle, and the receiver discarded the frame.
- **Fix:** a frame ends after 32 KiB, and a large batch leaves in parts of about 64 KiB with pings and pongs between them. The order of envelopes is unchanged.
- **Second cause:** with that alone the connections stayed, but the node received 11 to 38 MB. Raft repeats an unanswered probe, with its entries, for each heartbeat response. The leader now omits the entries that it has sent already, until a rejection or a dropped message shows a loss. Five runs then took 21 to 22 s and 8 to 9 MB, and lost one connection in all.
- **Cost:** one more copy of batches over 64 KiB, and a tick or two before a silently lost probe is sent again.
- **Third cause:** a ping or pong still waited behind the socket's buffer. Each 16 KiB that arrive now restart the receiver's wait for a pong. Once the sender's ping is overdue, the receiver sends a progress frame, which restarts the sender's wait. A connection that works in one direction only carries no such frame, so its sender ends it as before. In one run each, the lost connections fell from 4 to 0 at 2 Mbit/s, and from 37 to 2 at 1 Mbit/s. The times were 44 and 39 s, and 92 and 100 s.
- **Tests:** `TestBacklogOfSmallEnvelopesCrossesASlowLinkInOrder`, `TestUnansweredProbeCarriesItsEntriesAgainOnlyIfTheyWereLost`, `TestConnectionSurvivesALinkThatNeedsSecondsForItsSocketBuffer`, `TestConnectionThatCarriesBytesInOneDirectionOnlyEnds`.
- **Open:** a connection that gets under 16 KiB in 3 s is closed and made again. The two losses at 1 Mbit/s were not traced, but match that. Counting fewer bytes as progress would keep a peer connected that cannot follow any load, so it was not tried. `TestConnectionSurvivesASmallShareOfASlowLink` expects the failure.
