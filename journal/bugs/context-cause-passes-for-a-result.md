# A cancelled call returned the error of another call as its own result

**Found by** an independent test of the Go client, on three healthy nodes.

**Symptom.** In an errgroup in which one conditional put failed, 335 to 341 of 400 batches returned nil and were never
sent. After one get of an absent key, nearly all gets of present keys returned `ErrNotFound`.

**Cause.** An interrupted call returned `context.Cause(ctx)`. An errgroup, like `ScanParallel`, cancels with its first error
as the cause, and `Batch` reads `ErrConditionFailed` as "skipped by `IfAbsent`". Object storage, the readers of exports and
of text files, and the rate limiter returned the cause too, where `fs.ErrNotExist`, `ErrCorrupt` or `io.EOF` is a result.

**Fix.** `interruption.GetError` replaces `context.Cause` wherever the context is a caller's. Its error wraps only the
context's error, and keeps the cause as text. A list of forbidden causes was rejected, because it would miss the next
sentinel. `context.Cause` remains where the code has set the cause itself.

**Tests.** `TestCancelledCallDoesNotReturnTheCauseAsItsResult`, `TestCancelledRequestDoesNotReportTheMissingObjectOfAnother`.

**Cost.** `errors.Is(err, cause)` no longer holds for a program's own cause; it must call `context.Cause`.
