# Two outages in a row stopped partitions that had a quorum

- **Found by:** an independent test of restarts. Zone a paused for 8 s, zone b was killed, and zone a returned. On 6 nodes, 12 of 12 partitions stayed down, although nothing had rebooted.
- **Cause:** an exclusion ended only with half of its witnesses or with the third voter, and those were in zone b.
- **Fix:** `canAlwaysEnd` admits only witnesses that can end the exclusion during the outage of any other zone, or of a minority of up to two nodes. See [the design](../decisions/exclusion-witnesses.md).
- **Test:** `TestZoneReturnsDuringTheOutageOfAnother`, `TestNodeReturnsAfterTwoOthersHaveFailed`, `TestEveryOutageLeavesAnEndQuorum`.
- **Cost:** a cluster of three starts no exclusion, so a reboot beside a dead node [waits](reboot-beside-an-absent-node-waits.md).
