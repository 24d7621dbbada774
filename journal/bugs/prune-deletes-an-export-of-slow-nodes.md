# Prune deleted the newest export if the nodes' clocks were behind when it ran

- **Found by:** a tester who rebooted three nodes with clocks that were a year behind.
- **Cause:** the cluster's clock alone gave an export its age and its order, and prune compared that with the host's clock.
- **Fix:** a manifest records the host's time too, if that is over a minute later. It counts for `--keep` and for the order, unless it is in the future.
  A state also never replaces one whose watermarks are ahead of its own, at 256 sampled positions.
- **Rejected:** the manifest's modification time, which a copy of the directory resets.
- **Test:** `TestPruneKeepsAnExportOfSlowNodes`.
- **Cost:** 2 KiB of memory for each export in a listing. After a restore of every disk, the last export before it stays until a later one has a higher version somewhere.
- **Left:** if the exporting host was as slow as the nodes, only the watermarks protect the export. A prune without an identity cannot read those of an encrypted one.
