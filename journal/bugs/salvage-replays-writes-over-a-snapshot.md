# Salvage replayed old writes over a newer snapshot

- **Found by:** reading, in an independent test of disk faults, and then shown on four processes. A partition split, and its right side moved off a node, was overwritten, and moved back.
  Without the manifest and `TABLES`, `salvage` of that node gave 101 of 200 keys their old value, although the new one was readable.
- **Cause:** without the replicas' state, every logged write counts as newer than the store. The left side's log still had the writes from before the split, and a snapshot is in no log.
- **Fix:** where a log has split off an interval whose log was later reset, its writes skip the keys that the store has. The case now gives no old value.
- **Test:** `TestWritesBeforeASplitDoNotOverwriteALaterSnapshotOfTheRightSide`.
- **Cost:** one read for each such write. If the damage has taken the snapshot's record, an even older stored one can win. Nothing orders the two, and `salvage` reports that records may be outdated.
