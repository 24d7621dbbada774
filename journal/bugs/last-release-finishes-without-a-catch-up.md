# A segment of `195fd36` finished a JSON Lines export without its catch-up

- **Found by:** a lead of an independent test of the jobs. If that release read the last segment, it wrote the manifest. The newer segments exited 0, and a record that had moved once was missing.
- **Cause:** `195fd36` has no catch-up for JSON Lines, and nothing told it that the other segments expect one.
- **Fix:** the manifest of a segment's JSON Lines pass has format version 3. `195fd36` refuses that when it reads the segments, and a newer process finishes the export.
- **Test:** `TestLastReleaseLeavesTheManifestOfASharedJSONLinesExportToThisOne`.
- **Cost:** that older process exits 2, although its pass is kept. Earlier builds cannot read such an export while it is unfinished.
