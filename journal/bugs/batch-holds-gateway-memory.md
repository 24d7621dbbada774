# One batch made the large gets and puts of its gateway fail

- **Found by:** chance failures of test/api, and then an independent test: 12 of 24 gets and puts of 50 KB got 429 beside batches of 16 MiB.
- **Cause:** such a batch leased the whole budget of request bodies, and its leader admitted it for 8 s, while other requests wait for 5 s.
- **Fix:** batches have their own budget. A chunked or compressed request shrinks its lease to its real size once it is decoded.
- **Test:** `TestLongBatchLeavesGatewayMemoryForValues`.
- **Cost:** up to 1/16 of `--memory`, at most 24 MiB, more is in use when both budgets are full.
