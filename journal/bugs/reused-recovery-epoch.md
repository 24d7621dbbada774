# A watermark was trusted across two recoveries with one epoch

**Found by** a review of the change scans, and reproduced on the state machine.

**How it showed.** A partition is recovered from an outdated survivor, and a change scan takes a watermark before any new write. The disks are
then restored to a state that has the lost writes, and the partition is recovered again. Change pages since that watermark omitted those writes.

**Cause.** Both recoveries have the same epoch. The watermark's version lies after the gap that a recovery skips, and its head before it.
The second history contains that head, and has writes between the two.

**Fix.** If a watermark's head precedes its version, the partition trusts it only if the head ends its branch, and the next branch starts at or after that version.
Each branch now records the counter after its first request. A unique epoch was not possible for a forced loss, whose epoch every replica computes.

**Test.** `TestWatermarkOfARecoveryDoesNotContinueInAnotherWithTheSameEpoch`.

**Cost.** Such a watermark gets complete pages once if 195fd36 wrote the next branch.
