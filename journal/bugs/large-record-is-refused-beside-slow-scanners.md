# A large record is refused beside slow scanners (open)

**Found by** an independent test of the gateways; it remains of [slow scanners](slow-scanners-hold-all-page-memory.md).

**Symptom.** Beside dozens of slow HTTP scanners, a page with one record of over about 48 KiB can get `overloaded`.

**Cause.** Such a page cannot be shortened, and the slow readers hold the memory for responses over 64 KiB.

**Status: no complete fix is possible.** Enough slow readers of such records fill any bounded memory, which only disconnecting a live reader would free. A separate reserve for them, which would raise that number, was not tried.

**Test.** `TestLargeRecordIsServedBesideSlowScanners` expects the failure.
