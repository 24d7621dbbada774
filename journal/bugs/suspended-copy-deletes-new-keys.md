# A suspended copy woke after the cut-over and deleted new keys

- **Found by:** an independent test of the jobs, after [a report on TiCDC](https://github.com/pingcap/ticdc/issues/5202). Another process had finished the cut-over. The first then deleted 3,783 of 5,000 new keys, and exited 0.
- **Cause:** nothing stopped a process that another had replaced.
- **Fix:** the destination's lock rejects its writes. Its checkpoint cannot be saved either, since the successor removes the directory from which it is renamed. See [the design](../decisions/destination-lock.md).
- **Test:** `TestSuspendedProcessWritesNothingAfterATakeover`, `TestClaimStopsASaveThatIsAboutToRename`.
