# A quorum did not serve after a clean stop of every node

- **Found by:** an independent test of restarts. Five nodes got SIGTERM, and two were started. Their 6 common partitions stayed down, although they served after SIGKILL.
- **Cause:** a clean stop excluded every peer, and the next start kept that exclusion although its marker matched.
- **Fix:** a clean stop records nothing. See [the design](../decisions/exclusion-witnesses.md).
- **Test:** `TestTwoOfFiveNodesServeAfterAllHaveStoppedCleanly`.
- **Cost:** a node [waits](reboot-beside-an-absent-node-waits.md) for a voter that died during its planned reboot.
