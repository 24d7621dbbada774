# A copy that fell behind printed a small lag

- **Found by:** an independent test of the jobs. Its last line said "lag 0.04 s" for 37 s, and a cut-over on that evidence stopped writes for 53 s.
- **Cause:** the lag was the duration of the latest finished round.
- **Fix:** it is the time since that round started, so it grows whatever the job waits for. See [the design](../decisions/lag-and-progress.md).
- **Test:** `TestLagGrowsWhileACopyIsBehindOrStalled`, `TestLagGrowsWhileNoRoundFinishes`.
