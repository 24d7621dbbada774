# Salvage found nothing, or hid a loss, after one truncated file

**Found by** an independent test of the operator's tools.

| Damage | How it showed | Cause | Fix |
| --- | --- | --- | --- |
| A table of recent writes is cut | 0 of 50,300 records | One small table spans the whole order, and block files were skipped wherever a delta was unreadable | Only those intervals are exported from the merge of all files and the log, and named. The rest stays exact |
| A log file is cut | 1,140 of 1,280 records, "0 problems" | Any unreadable tail counted as the end of its file | Salvage checks the chain of checksums, the last release record and the last batch |
| The marker and the current manifest are missing | The state of the previous start | Pebble keeps the previous manifest, which was then the newest | Without a marker, the manifest that `SYNCED-SIZE` describes must exist. Otherwise `TABLES` is used |

The third was a suspicion from reading, and its test confirmed it.

**Tests:** `TestDamagedTableDoesNotHideIntactBlockFiles`, `TestOpenAndSalvageReportEachMissingOrTruncatedFile`,
`TestSalvageReportsADamagedLastBatch`, `TestSalvageDoesNotUseThePreviousManifest`. On real processes, the first case now
gives 50,300 records, and the second names the damage.

**Cost:** a last batch that a crash tore counts as a problem, although it was never acknowledged. Nothing tells it from a damaged one.
