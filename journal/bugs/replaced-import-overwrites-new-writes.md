# A replaced import continued after its successor had finished

[Job records](../decisions/job-record.md) have replaced this mechanism.

- **Found by:** an independent test of imports from object storage. A slow `import --delete` was run again, and the second process exited 0. The first then overwrote 3,000 new writes and deleted 500 keys.
- **Cause:** an import claimed its checkpoint only after it had checked its input, so there was no claim for the second process to remove.
- **Fix:** it registers at its start, under its checkpoint. It removes every other registration before its first write and before it succeeds.
  Claiming at the start, as `copy` does, would let a refused import stop a running one, and the default checkpoint of a text file is known only after the check.
- **Also fixed:** the successor kept the count of deletions that it had read before its check. It reads that again after the takeover.
- **Test:** `TestImportThatIsReplacedBeforeItsFirstWriteChangesNothing`, `TestImportStopsEveryProcessOfItsCheckpointAndNoOther`, `TestImportCountsTheDeletionsThatAnotherSavedDuringItsCheck`.
- **Cost:** the later process exits 3 if the earlier one starts to write, or finishes, while the later one checks its input.

## Retries

- **Found by:** the same test. An import was suspended while it retried during an outage. When it woke after its successor, it overwrote up to 292 new writes.
- **Cause:** it checked its claim once for each batch, and not before the client's retries.
- **Fix:** the client checks it before every attempt: `TestWriteGuardStopsRetries`. That costs one `stat` for each request.

## Requests in flight

- **Cause:** a request that has passed the check can arrive late, and only the destination can refuse it. The lock of [a copy](late-write-of-an-earlier-copy.md) stops every other writer, which an import permits.
- **Fix:** the checkpoint names the client ID of its last writer. Before the next process writes, it sends each partition a fence: a request of that client with the highest sequence.
  A partition refuses a client whose fence is in its deduplication table. Once the fence is evicted, the eviction floor refuses every request that was issued before it.
  So there is no new state, and splits, snapshots and restarts carry the fence with the table.
- **Test:** `TestLateWriteOfAnEarlierImportHasNoEffect`, `TestFenceRefusesLateRequestsAfterARestartASplitAndItsEviction`.
- **Cost:** a second lookup in the table for each write request. A resumed import makes one write in each partition of its selection, and waits for all of them before its first record.
- **Limits:** there is no fence below feature level 1, for a process of an earlier release, or without a shared checkpoint. A recovery or a restore can lose it like any write.
  `TestLateImportWriteHasNoEffectAfterARecoveryLosesTheFence` and `TestLateImportWriteHasNoEffectAfterARestoreLosesTheFence` are expected to fail.
- A fenced client whose clock led needed [a further fix](late-import-write-outlives-its-fence.md), which also has the cases that remain.

## Another spelling of the command

- **Found by:** an independent test of this fix. With the endpoints in another order, a symbolic link or a mirror of the bucket, the first process overwrote 1,000 of 1,000 new writes.
- **Cause:** the first fix registered under the literal command, and the default checkpoint is under the cluster and the content.
  That also made an import exit 3, after all its writes, if another input at the same path had been imported meanwhile.
- **Fix:** each takeover of a default checkpoint leaves a record with a new name. A process lists the records at its start, and exits 3 if its checkpoint has a new one. That replaces the registration under the command, and needs no clock.
- **Test:** `TestImportStopsEveryProcessOfItsCheckpointAndNoOther`.
- **Cost:** one empty file in the cache directory for each default checkpoint, for 90 days.

## A replaced segment reserved deletions

- **Found by:** the same test. A job that needed 900 deletions of `--max-deletes 1000` was refused.
- **Cause:** a process that had been replaced during its count still reserved. That replaced its successor's run, whose deletions then counted twice.
- **Fix:** it checks its claims before it reserves. A pause between the check and the request can [still cause that refusal](replaced-import-segment-reserves-deletions.md).
- **Test:** `TestReplacedImportSegmentReservesNoDeletions`.

## Rows from a pipe, and a default checkpoint by its name

- **Found by:** an independent test of the takeover records. A stalled `import - --key-field id --checkpoint FILE` overwrote 1,000 of 1,000 new writes after its successor had finished.
- **Cause:** a pipe did not register at its start, although a spooled one uses its checkpoint. Also, a process that named a default checkpoint with `--checkpoint` left no takeover record.
- **Fix:** both do so now.
- **Test:** `TestReplacedImportOfRowsFromAPipeChangesNothing`, `TestImportThatNamesTheDefaultCheckpointStopsAProcessThatChecksItsInput`.

## The fence failed every run after a restore

- **Found by:** an independent test of the fence. After a restore of every disk, an interrupted import exited 3 in each run.
- **Cause:** the reply to the fence showed the restore before the first save, and only a save drops the outdated watermarks.
- **Fix:** that run saves, with the ID of the writer that is not yet fenced.
- **Test:** `TestImportResumesAfterARestoreOfEveryDisk`.
- **Not changed:** the same test saw a replica of the unreleased b65bf2c apply late requests that its peers refused. That build has feature level 1 without the fence. Only releases can share a cluster, and 195fd36 holds level 0.

**Cost of the fence.** A resumed import writes nothing while a partition of its selection has no quorum. Before, it wrote to the others and then failed in its final check.
