# Segments of a refused import wrote

[Job records](../decisions/job-record.md) have replaced this mechanism.

- **Found by:** an independent test of the jobs. Without a mode flag, in a cluster whose keys were all in one segment, the other three segments wrote 1,505 records.
- **Cause:** a segment checked only its own interval, because the others may have written theirs.
- **First attempt:** it also takes the first key of a few intervals elsewhere, and refuses one that the export lacks. A key that the export has still looked like the work of another segment.
- **Fix:** a segment records its start in the [shared record of the pass](segments-delete-in-a-refused-pass.md) before it writes. A new segment refuses any selected key
  in a segment that has not started. It reads the record again after it has found the key, since that segment may have started meanwhile. Started segments, also those of an abandoned import, are only sampled.
- **Test:** `TestEverySegmentOfAnImportRefusesAKeyThatTheExportLacks`, `TestEverySegmentOfAnImportRefusesAKeyThatTheExportHas`.
- **Cost:** a new segment needs a system quorum and the other partitions. It needs `--if-absent` if clients already write elsewhere,
  or if a segment [without a recorded start](import-refuses-an-unrecorded-segment.md) is unfinished.

## Fixed: the originals of the export

- **Found by:** a review of the rule that a segment which equals the export counts as started. In the export's own cluster, a segment whose keys had all been deleted restored them, while the others were refused.
- **Fix:** in that cluster, a record with its exported version was written by no import, so it is refused.
- **Test:** `TestEverySegmentOfAnImportRefusesTheOriginalRecordsOfTheExport`.

## Open: the records of an earlier import

No fix exists without a job ID from the user. The commands `1/2`, `0/2` are a valid job, and also a trial followed by the first half of a refused one.
The cluster, the export and the requests are equal in both, so `0/2` must write. Only the third command, `1/2`, differs.

| Considered | Why it fails |
| --- | --- |
| Accept a repeated segment whose existing records equal the export's, so that no segment is refused | It restores the keys that a live cluster has deleted since, which the refusal exists to prevent |
| Refuse if a finished segment differs from the export | A killed trial cannot be told from a running segment |
| Accept only segments that have started at least as often | After a trial and a wipe of the cluster, it refuses the second half of a valid job |

`TestEverySegmentOfAnImportRefusesTheKeysOfAnEarlierImport` is expected to fail.
