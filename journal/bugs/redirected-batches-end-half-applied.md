# A split still ended waiting large batches half applied

- **Found by:** an independent test of [the earlier fix](large-batches-end-half-applied.md), with batches of 10 MB to a partition that splits.
- **Cause:** only a refusal restarted the timeout of a bulk request. After a redirect, the request waited in a second queue with the rest of its 5 s. After a refusal, 4 s in the queue left 1 s for the commit. It then timed out while pending, which cancelled the batch's other requests.
- **Fix:** a new route restarts that timeout too, and so does its end while an attempt is pending, under the same conditions. The latter stops once an attempt has ended without a result, so a silent partition still fails the batch long before its caller's deadline.
- **Tests:** `TestAwaitedBatchWaitsInASecondQueueAfterARedirect`, `TestAwaitedBatchOutlastsItsTimeoutWhileAnAttemptIsPending`, `TestAwaitedBatchToASilentPartitionEndsLongBeforeItsCallersDeadline`.
- **Result:** with 40 callers for each of four clusters on four shared CPUs, 39 and 38 batches had an unknown outcome before the fix, and none after it.
- **Cost:** a gateway fails a large batch to a silent partition after up to 20 s instead of 5 s, if its caller waits that long.
