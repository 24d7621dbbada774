# `record_count` hid a mass deletion in an export that needed an update

- **Found by:** reading, and then an independent test. An export that restores 1,000 records was listed with 3,725.
- **Cause:** the count was that of the pass. A node does not know whether a changed key is new, so the update could not correct it.
- **Fix:** the writer of the manifest reads the keys of the final state, and of the base if there is one. It stores `updated_record_count` and an exact `deleted_key_count`, which `export` and `backup list` print.
  Without an identity that decrypts the files, and for such an export of 0.4.0, the listed count is `null`. The manifest's `record_count` keeps its meaning, because earlier releases check it.
- **Test:** `TestCountsOfAnExportIncludeItsUpdates`, `TestUpdatedExportHasNoRecordCountIfItsWriterCannotDecryptIt`.
- **Cost:** only an export with a native update pays: one process reads the keys of all its files, within the budget of count-after-an-update-downloads-the-chain.md. For 2,000,000 records on a local disk, that took at most 0.1 s of 3.8 s.
- **Rejected:** counting in each update. It would then read the whole pass while its cut must last, so updates would no longer get shorter.
