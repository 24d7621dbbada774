# A node started without the end of its log

**Found by** an independent test that damaged each file of a stopped node in turn. Without its last log file, or with half of it,
the node started and quarantined nothing, and `salvage` printed "0 problems". Only the fence of its peers prevented wrong answers.

**Cause:** each batch proves the one before it, so nothing proved the last file.

**Fix:** after the first sync of each log file, the log writes that file's sequence and size to `LAST-WRITTEN`. A start and
`salvage` compare the files with it. It is optional and never synced, because any valid content is a lower bound. It names a written
file and not a prepared one, which a start of an earlier release would remove.

**Test:** `TestOpenAndSalvageReportEachMissingOrTruncatedFile`.

**Cost:** one write of 20 bytes for each log file. A cut within the part by which the last file has outgrown its allocation still
looks like a torn write, and is left to the fence.
