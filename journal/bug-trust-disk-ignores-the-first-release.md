# `--trust-disk` has no effect on data of the first release (open)

- **Found by:** an independent test of upgrades. A cluster of `598f809` stopped, and all nodes but one started with this release and `--trust-disk`. The partitions of the missing node waited.
- **Cause:** those logs have complete sequence 0, as has a replica that lost its log and is not yet whole again. The flag must not pass that one.
- **Not fixed:** no attempt was made. A log that `195fd36` has rewritten no longer shows which of the two it is, and a wrong guess loses writes. Starting every node ends the wait.
- **Test:** `TestTrustedDisksOfTheFirstReleaseServeBesideADownNode` is an expected failure.
