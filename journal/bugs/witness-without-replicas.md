# A witness without replicas stopped counting for good

- **Found by:** an independent test of restarts. After its reboot, the exclusion was never renewed. If it had been drained and became a learner, even `--force` did not end the wait.
- **Cause:** only events updated exclusions and stamps, and a node without replicas has no peers to cause them.
- **Fix:** exclusions are planned, and their witnesses polled, four times a second. A node stores its stamp on whoever probes it. See [the design](../decisions/exclusion-witnesses.md).
- **Test:** `TestVoterRebootsAfterAWitnessWithoutReplicasHasRebooted`, `TestNodeWithoutReplicasAnswersAProbeWithAStamp`.
