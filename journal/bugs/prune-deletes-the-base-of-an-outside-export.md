# `backup prune` deleted a base whose back reference named an export outside the root

- **Found by:** an independent test with increments in a sibling directory. Prune exited 0, and no state of the increment or the running continuous backup could be restored.
- **Cause:** only the exports that the search found kept their bases. An increment in another bucket or file system wrote no back reference at all.
- **Fix:** such a reference keeps the export and its bases, and is printed as the reason, until `--ignore-dependent` names it or a directory above it. Every increment now writes one.
- **Test:** `TestPruneKeepsTheBasesOfAnExportOutsideTheRootUntilItIsIgnored`.
- **Cost:** such a base outlasts `--keep`, also after its increment is deleted, until the flag is given.
- **Rejected:** reading the location. A file in the backup would choose the endpoint to contact, and an absent export may only be moved or unmounted.
