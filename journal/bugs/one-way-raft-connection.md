# A blocked port stopped writes for longer if two nodes had dialled at once

- **Found by:** `TestWritesResumeWithinFiveSecondsOfABlockedPort`, which missed its bound in 12 of 523 runs with the race detector.
- **Cause:** such nodes may send on different connections. The firewall cut only the one on which the blocked leader sent. It still heard its follower, and twice handed the leadership to a node that got none of its messages, until the ping timed out after up to 4.2 s.
- **Fix:** when a ping is 300 ms overdue, the other connection is pinged too. If that answers, the first has another 300 ms. A shorter timeout for all was not chosen, because a busy peer answers late on both.
- **Test:** `TestDeadConnectionBesideAWorkingOneIsReplacedEarly`, which fails 20 of 20 runs without the fix.
