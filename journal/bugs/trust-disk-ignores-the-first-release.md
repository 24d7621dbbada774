# `--trust-disk` has no effect on data of the first release (open)

- **Found by:** an independent test of upgrades. A cluster of `598f809` stopped, and all nodes but one started with this release and `--trust-disk`. The partitions of the missing node waited.
- **Cause:** those logs have complete sequence 0, as has a replica that lost its log and is not yet whole again. The flag must not pass that one.
- **Rejected fix:** give every log a sequence at the first start on a directory of `598f809`. That assumes that its logs are whole if the disk was never restored, and they need not be.
  That release [lost synced entries](rebuild-loses-synced-entries.md) when it rebuilt a replica from a lagging peer, and kept the fence that covered them only in memory.
  Such a replica and that peer have the logs of two followers that merely lag. As a quorum they would drop acknowledged writes, with a true flag and no listed recovery.
  The only other trace is a file in `set-aside`, which operators delete. This follows from the code, and was not run.
- **Remedy:** start the missing node, or declare it lost with `--force`, which lists the possible loss.
- **Test:** `TestTrustedDisksOfTheFirstReleaseServeBesideADownNode` is an expected failure.
