# A quarantine by links restores stale values of a neighbor (open)

- **Found by:** an independent test of disk faults. After a split and 500 overwrites, the documented import into an empty cluster gave 97 keys their old value.
- **Cause:** `linkFilesAndCopyDeltas` links whole block files, but copies deltas only within the span.
- **Fix left to try:** store the span with the links, and let `salvage` yield only it.
- **Test:** none yet.
