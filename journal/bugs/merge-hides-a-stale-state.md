# The merge of a stale state passed for current

- **Found by:** an independent test of the backup commands. One segment of a continuous backup had stopped. After a merge of it, `backup prune` deleted the only complete export, and `import --delete` removed 465 live keys without `--allow-stale`.
- **Cause:** the merge got the end time of the fastest segment, and nothing else of the state. A prune took every export that is not continuous to be complete up to its end.
- **Fix:** a manifest's `merge` records the sync time and the staleness, also through later merges; `import` and `backup list` use them. A prune trusts an export only up to its start, which for a merge is the sync time.
  That also covers an export that was resumed hours later. A merge still replaces its own input.
- **Test:** `TestMergeOfAStaleStateStaysStale`, `TestExportThatStartedBeforeAnotherEndedDoesNotSupersedeIt`.
- **Cost:** of two expired exports that overlap in time, both stay until a later one exists.
