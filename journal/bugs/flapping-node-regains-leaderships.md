# A flapping node regained its leaderships at each return

- **Found by:** an independent test under load. With a node paused for 4 s of every 8, write p99 was 140 to 253 ms, and `problems` was empty.
- **Cause:** the health model kept no history of outages.
- **Fix:** peers count them. If two agree, the node has the problem `flapping`, and gets no leaderships. See [the design](../decisions/node-health.md).
- **Test:** `TestFlappingNodeIsReportedAndGetsNoLeaderships`, `TestOnlyRepeatedOutagesThatTwoPeersSeeAreFlapping`.
