# A suspended process of the last release outlived its upgraded copy

- **Found by:** an independent test of upgrades. A process of `195fd36` was suspended, an upgraded copy of its disk took over, and the feature level rose. When it resumed, it stayed isolated and did not exit.
- **Cause:** its peers refused it as outdated before they looked for a later process, and only the second refusal makes a process exit.
- **Fix:** a peer that is both outdated and superseded gets the second refusal.
- **Test:** `TestSuspendedProcessOfTheReleaseExitsAfterAnUpgradedCopyHasTakenOver`.
- **Cost:** none.
