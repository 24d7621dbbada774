# An expired deadline was reported as a cancellation

- **Found by:** an independent test. With 32 callers and a paused leader, 5% of the failed gets matched `context.Canceled`, and were not retryable.
- **Cause:** the last caller to leave a shared request cancels it with its own error. `interruption.GetError` kept a plain `context.DeadlineExceeded` only as text. A gateway extends a large write in the same way.
- **Fix:** `GetError` passes that cause on, which covers every site.
- **Tests:** `TestExpiredDeadlineInASharedRequestIsRetryable`, `TestExtendedWriteReportsTheDeadlineOfItsCaller`.
- **Cost:** none.
