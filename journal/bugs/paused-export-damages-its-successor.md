# A paused export of JSON Lines exited 0 after a takeover, with a damaged backup

- **Found by:** an independent test that paused the export while it deleted its replaced pass, just before the manifest.
- **Cause:** the successor took the deleted files for lost ones, and repeated the pass. That voided the finished update, so it wrote another, and deleted the files that the first process's manifest lists. Segments did the same through `reopenIfDamaged`.
- **Fix:** the plan of an update, which is created exclusively, is the commit that replaces a pass of JSON Lines. After it, no process continues or reopens that pass, and a change of the pass voids no update.
  So every process finds the same files, and it does not matter whose manifest wins. The writer also looks for a successor after its deletions.
- **Test:** `TestExportSurvivesAPauseAtEachRequest`, with and without segments.
- **Cost:** two listings at the start of such an export. A kill in that window no longer repeats the whole export.
- **Rejected:** deleting after the manifest, because the `*.jsonl` files of a finished export must hold each record once. A final plan for every export, because the successor would repeat the pass before it read that plan.
