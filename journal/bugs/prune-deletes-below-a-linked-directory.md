# A prune deleted the exports below a linked directory

- **Found by:** an independent test of the jobs. A symbolic link to a directory under the root kept none of its exports.
- **Cause:** the link's target had to equal the directory of the export.
- **Fix:** a link to any ancestor below the root keeps it too.
- **Test:** `TestPruneKeepsExportsBelowALinkedDirectory`.
- **Cost:** none.
