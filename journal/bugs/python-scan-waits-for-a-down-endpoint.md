# A Python scan could not finish beside one down node during an upgrade

- **Found by:** an independent test of the clients. With one node down and the others on `195fd36`, a scan failed after 515 of 1,000 records. A paused endpoint delayed `start_scan` by 10 s.
- **Cause:** a verification waited for every unavailable endpoint, since it might be [the upgraded one](scan-misses-a-restore-after-an-upgrade.md#nodes-of-the-last-release).
- **Fix:** a restore of every disk restarts every node. So the verification passes if `/metrics` of an endpoint shows a process that is older than the history.
  As in the gateway, that compares the clocks of two nodes. The search for an upgraded endpoint leaves a silent one after 2 s.
- **Rejected:** passing without any evidence. That misses a restore after which the upgraded node starts last.
- **Tests:** `test_verification_passes_beside_an_unavailable_endpoint_if_another_has_not_restarted`, `test_silent_endpoint_delays_the_start_of_a_scan_by_two_seconds`.
- **Cost:** one request for the metrics in each such verification. If every old endpoint has restarted during the scan, it still waits.

## A delay in every segment

- **Found by:** an independent test of that fix. With the only upgraded endpoint paused, 16 segments took 43 s with one worker.
- **Cause:** each verification waited 2 s for that endpoint before it read the start time of another.
- **Fix:** for 30 s after such a search, verifications read the start time first. If that does not rule out a restore, they wait for the upgraded endpoint as before.
- **Rejected:** always reading it first, which compares two clocks although an endpoint could give a verdict.
- **Test:** `test_silent_endpoint_delays_only_the_first_verification`.
