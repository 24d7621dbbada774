# An export of JSON Lines that took longer than `max-cut-age` never finished

- **Found by:** a review of the design. It was a known issue with a test.
- **Cause:** JSON Lines cannot store deletions, so each update read every record, and needed one cut for all of that time.
- **Fix:** once such an update has lost its cut, native updates follow, which get shorter. A last update, the rewrite, stores their result as JSON Lines, and needs no cut that still exists.
  It is planned, shared among segments and resumed like any other.
- **Test:** `TestJSONLinesExportFinishesIfItsPassOutlastsMaxCutAge`, and the case `rewritten segments` of the model test.
- **Cost:** only after two lost cuts: space for the native files too, and one more reading of them. Release 0.4.0 refuses to resume such an export.
- **Rejected:** native updates on top of the pass. They would save one reading, but the pass would then have to stay, and be repeated if it lost a file.
- **Still open:** an encrypted export without the identity of a recipient cannot read its own files. `TestJSONLinesExportWithoutItsIdentityFinishesIfItsPassOutlastsMaxCutAge` is expected to fail.
