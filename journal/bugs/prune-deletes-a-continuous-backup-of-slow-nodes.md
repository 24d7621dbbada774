# Prune deleted a new continuous backup if the nodes' clocks were behind

- **Found by:** a tester who repeated [the test of an export](prune-deletes-an-export-of-slow-nodes.md) with `export --follow`.
- **Cause:** only a manifest gave a summary the host's time and watermarks. The dates alone then let even the backup's own base replace it.
- **Fix:** a round records the host's time if that is over a minute ahead, and the summary has that and the watermarks of the last rounds.
  No export replaces one that has it in its chain of bases, whatever the dates.
- **Test:** `TestPruneKeepsAContinuousBackupOfSlowNodes` has a case for each of the three.
- **Cost:** no request, and one field in a round while the clocks differ.
- **Left:** an unfinished export of slow nodes that is not running can be deleted before it is resumed. It has no state to restore.
