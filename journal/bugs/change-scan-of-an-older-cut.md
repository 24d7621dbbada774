# A consumer of changes stayed at an older cut

**Found by** an independent test over HTTP. A consumer applied the page of a cut that preceded its watermark, crashed, and resumed from that watermark. It kept the values of the cut for good.

**Cause.** `resumed` assumes that the pages beyond a watermark are later than it. The live partition trusted the watermark, and so sent none of the writes between the cut and it.

**Fix.** `ScanChanges` and the gateway refuse the page of a cut whose version is below the watermark, unless the live partition has lost that watermark, and so sends every record anyway.
Incremental exports are unchanged: they store pages and watermarks together.

Making every scan a resumed one would not have helped, since the failing scan was one. The other direction, a resumed scan of a cut after later pages, was suspected too, and is right:
a pin closes its branch, and so sends every record (`TestResumedChangeScanOfACutUndoesLaterPages`).

**Tests.** `TestChangeScanRefusesACutThatPrecedesItsWatermark`, `TestChangeScanOfACutAcceptsAWatermarkThatARestoreHasLost`.

**Cost.** A consumer that wants to return to an older cut must discard its watermarks.
