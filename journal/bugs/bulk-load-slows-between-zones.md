# A few other writes slowed a bulk load between distant zones

- **Found by:** an independent test under load. Over a round trip of 80 ms, 2 other writes a second cut the load from 11,900 to 1,900 keys a second.
- **Cause:** the window of bulk writes held a fixed 4 ms of their rate.
- **Fix:** it holds the least recent latency plus 4 ms. See [the design](../decisions/write-policy.md).
- **Test:** `TestLoadBetweenZonesHasARoundTripInFlight`. It runs the controller against a queue model, and no test uses real processes.
