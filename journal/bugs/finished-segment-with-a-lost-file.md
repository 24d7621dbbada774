# No rerun finished an export after a finished segment lost a file

- **Found by:** an independent test of the backup commands. Reruns of the segment exited 0 or 3, and never wrote the manifest.
- **Cause:** a finished pass or catch-up was recognized by its manifest alone. A later message advised deleting that manifest by hand, which repeats the whole segment.
- **Fix:** `reopenIfDamaged` compares the part's files with the listing. If one is lost, it writes the manifest's content as a snapshot checkpoint, and then deletes the manifest,
  so the ordinary resume exports only that interval. The new files void the catch-ups. The process that would write the manifest repairs any catch-up and its own pass, and names any other segment.
  A store has no conditional delete, so a second process of the same segment that is paused just before that delete can make the part start again.
- **Test:** `TestFinishedSegmentExportsALostFileAgain`, `TestFinishedCatchUpExportsALostFileAgain`.
- **Cost:** one more request at the start of each part. A segment that runs on a directory which is still being copied together now exports the absent files again (see shared-catch-up.md); `verify` reports those that arrive later.
