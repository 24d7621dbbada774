# A gRPC call without a message got a retryable error

- **Found by:** a review of the contracts of libraries.
- **Cause:** the end of the stream was classified as a failure of the node, and so as `UNAVAILABLE`.
- **Fix:** a missing or truncated message gets `INVALID_ARGUMENT`.
- **Test:** `TestGRPCRefusesACallWithoutAMessage`.
- **Cost:** none.
