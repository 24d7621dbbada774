# Segments of a refused import wrote

- **Found by:** an independent test of the jobs. Without a mode flag, in a cluster whose keys were all in one segment, the other three segments wrote 1,505 records.
- **Cause:** a segment checked only its own interval, because the others may have written theirs.
- **First attempt:** it also takes the first key of a few intervals elsewhere, and refuses one that the export lacks. A key that the export has still looked like the work of another segment.
- **Fix:** a segment records its start in the [shared record of the pass](bug-segments-delete-in-a-refused-pass.md) before it writes. A new segment refuses any selected key
  in a segment that has not started. It reads the record again after it has found the key, since that segment may have started meanwhile. Started segments, also those of an abandoned import, are only sampled.
- **Test:** `TestEverySegmentOfAnImportRefusesAKeyThatTheExportLacks`, `TestEverySegmentOfAnImportRefusesAKeyThatTheExportHas`.
- **Cost:** a new segment needs a system quorum and the other partitions. It needs `--if-absent` if clients already write elsewhere,
  or if a segment [without a recorded start](bug-import-refuses-an-unrecorded-segment.md) is unfinished.
