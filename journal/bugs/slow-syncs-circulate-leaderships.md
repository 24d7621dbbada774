# Syncs of over 1 s on every node made leaderships circulate

- **Found by:** an independent test of slow disks. With 1.2 s syncs, 56 of 88 puts failed, through 22 changes of leader in a minute.
- **Cause:** a node whose sync was pending for 1 s handed its leaderships to any voter, and did not campaign.
- **Fix:** three parts, each found after the previous one was not enough.
  1. The transfer goes through the comparison of health reports. Partitions then still had no leader for 30 s: an election needs up to four syncs in turn, and its timeout was at most 2.6 s.
  2. The election timeout grows with the sync latency. About 170 elections in 50 puts remained, because a slow disk reports a stall only in the last part of each sync, so that its peers always looked healthier.
  3. A node remembers a peer's longest stall for 30 s, and hands over to it only after twice that time, or 4 s. With a memory of 10 s, 1 of 30 runs still had elections.
- **Test:** `TestLeadershipsStayWhileEverySyncTakesOverASecond`. The original case now has 3 changes of leader and 4 failed puts of 148.
- **Cost:** if both followers have recently stalled, a stalled leader holds its writes for up to 4 s instead of 1 s.
