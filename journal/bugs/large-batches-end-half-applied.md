# Concurrent large batches ended half applied

- **Found by:** an independent test without a fault: eight callers sent batches of 10 MB through a gateway, beside small puts.
- **Cause:** together they filled the leader's bulk queue, which refuses a request after 4 s. Each request had the gateway's timeout of 5 s, whatever the caller's deadline and the progress of its batch. The first refusal then failed the batch, and cancelled its other requests.
- **Fix:** a refusal restarts the timeout of a bulk request if another request of its batch has just succeeded, or if a gateway's caller waits for another whole timeout. That covers large atomic batches too. A refusal no longer cancels other requests.
- **Tests:** `TestBatchOutlastsItsTimeoutWhileOtherRequestsSucceed`, `TestOverloadedBatchWaitsForTheDeadlineOfItsCaller`, `TestOverloadedBatchWithoutProgressEndsWithoutEffect`.
- **Result:** in 25 s, 0 batches succeeded and 46 had an unknown outcome before the fix. After it, 23 and 24 succeeded, and none failed. With 16 callers and no tag, 51 succeeded, and none failed.
- **Cost:** a waiting batch keeps its memory in the gateway for longer.
- **Rejected:** a window for each leader in the client. It cannot bound several gateways, and would slow loads over long links.
- **Limit:** a batch that cannot finish by its caller's deadline still ends partly applied.
