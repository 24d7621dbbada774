# A consumer of changes kept writes that a restore had lost

**Found by** a review of the documented limits, and an independent test of the clients.

**Symptom.** A consumer applies pages, crashes before it stores their watermark, and repeats from the older one. If a restore
of every disk has lost those writes meanwhile, no page undoes them.

**Cause.** The restored cluster has no trace of the writes, and the watermark has none either. So that request cannot be told
from one whose caller applied nothing, and only the caller can say that it has crashed: `resumed`, or `IsResumed`. But a
`ScanChanges` that failed before it reached the cluster returned the watermarks without that mark, and the next call lost it.

**Fix.** `ScanChanges` marks the watermarks before anything can fail. Treating every scan as resumed was rejected: each change
of leader would send a whole partition to every consumer.

**Tests.** `TestFailedChangeScanKeepsIsResumed`, `TestChangeScanUndoesALostWriteThatItsWatermarkDoesNotCover`.

**Cost.** None.
