# A scan that started during a full outage resumed with a false loss

**Found by** `TestPromises`, in one of three full runs after `ScanParallel` began to check for lost writes. Beside a restart of every process, without a reboot, each resume of one scan failed with "first answered after a reboot".

**Cause.** No node answered at the start, so the scan recorded no witness. It asked again only in the background, and not while its readers were stalled. A checkpoint of the first pages therefore had none, and only the starting process knows the start without them.
The failed run did not log the checkpoint. The directed test gives the same error by this cause in 20 of 20 runs.

**Fix.** The scan asks for witnesses once more before it delivers its first page.

**Left.** If that request also fails, as when the node fails again at once, the resume still reports a possible loss. That is safe.

**Test.** `TestScanThatStartsWhileEveryNodeIsDownResumesFromItsFirstCheckpoint`.

**Cost.** One atomic load for each page. After a start without witnesses, the first page waits for one round of requests, of at most 1 s.
