# Reruns of one pass exceeded `--max-deletes`

**Found by** an independent test of the jobs. The source lost 10,000 keys during a `copy --delete --max-deletes 2000`. Every rerun stopped at the limit, but together they deleted up to 3,929 keys.

**Cause.** The checkpoint counted acknowledged deletions, once a second. Those in flight at an error or a kill applied and were not counted. `import --delete` shares the code.

**Fix.** The checkpoint is saved with a batch's count before the batch is sent. That alone would count an unsent batch twice, and stop a resumed pass whose limit is exact.
So the checkpoint also holds a 64-bit hash of each key whose deletion is not acknowledged, and repeating such a deletion is free.

A pass whose destination has lost writes still counts anew: it cannot tell a key that came back from one that the source has lost since.

**Tests.** `TestKilledPassCountsEachDeletionExactlyOnce`, for `copy` and `import`, and `TestDeletionBudgetCoversEveryRun`.

**Cost.** A page with deletions waits for a save of the checkpoint, which concurrent pages share.
