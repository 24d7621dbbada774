# Segments of a refused copy wrote beside a held lock

- **Found by:** an independent test of the jobs. While an unfinished copy held one segment, the other segments of a copy from a third cluster, or in the reverse direction, exited 0 and wrote.
- **Cause:** a segment fetched only its own locks from the source, and accepted every held lock of the destination's other segments.
- **Fix:** it fetches all locks of the source, and refuses a held lock of another source, also with `--overwrite`.
- **Test:** `TestEverySegmentRefusesAConflictingLockInAnotherSegment`.
- **Cost:** a new segment needs every partition of the destination to answer, also with `--overwrite`.
