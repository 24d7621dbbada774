# Without a majority, one node's wrong clock dated a continuous backup

- **Found by:** a tester who stopped two of three nodes, and set the clock of the third two hours wrong.
- **How it showed:** the follower exited 2. A fast clock also left a round with a future date, which ended every later follower.
- **Cause:** `FetchClock` ignored whether a majority had answered, and remembered no measurement.
- **Fix:** without a majority, a client continues its last measurement, or else the node's copy of the cluster's clock.
  Without either, the node's wall clock must be within 1 s of the host's, or the call fails as unavailable.
- **Test:** `TestWrongClockOfAMinorityDatesNoBackup`.
- **Cost:** no further call.
- **Left:** a host that sleeps during such an outage dates its rounds too early until a majority answers.
