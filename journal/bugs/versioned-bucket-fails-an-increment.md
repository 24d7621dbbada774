# In a bucket with versioning, an increment that lost its cut failed at its end

- **Found by:** an independent test with a slow download of the base. The export reported a data file as removed.
- **Cause:** the loss of the cut aborted an open file. Its committed fragments stayed staged, waiting for the whole file to replace them.
- **Fix:** `FinishPart` publishes every fragment that is still staged.
- **Test:** `TestIncrementInAVersionedBucketPublishesTheFragmentsOfAnAbortedFile`.
- **Cost:** none.
