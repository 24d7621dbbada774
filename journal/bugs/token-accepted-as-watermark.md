# A change scan took a token for a watermark

**Found by** an independent test of change scans over HTTP and gRPC.

**Symptom.** After one request with the last `next_token` as `since`, or left over as `token`, every later pass returned `done` and missed all 100 puts.

**Cause.** Tokens and watermarks had one format. The last token has an empty interval, and its empty page returned a watermark for that, which replaced the caller's range.

**Fix.** A token's scope says that it is a token, and holds a digest of its `since`. An empty `since` and a token at the end of the range are refused.
A new prefix was rejected, because nodes of the previous release would refuse it in the middle of a scan during an upgrade.

**Test.** `TestChangeScanRefusesATokenOrAWatermarkInTheWrongParameter`.

**Cost.** A token is 31 characters longer. One that the previous release issued in the middle of a partition cannot be told from its watermarks.
