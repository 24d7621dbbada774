# Slow HTTP scanners held all of a gateway's page memory

**Found by** an independent test of the gateways. Beside 40 scanners that each read 25 KiB/s, a node refused other pages as `overloaded` for a minute.

**Cause.** Pages became shorter only after a wait. The first dozen got the full size, and kept so much of the budget that no other page could be built.

**Fix.** Responses over 64 KiB leave 4 MiB of the budget. A page that finds no room among them is shortened at once, down to 32 KiB, and counts as a waiter against stalled transfers.
A page whose single record does not fit is dropped, waits, and is read again.

**Test.** `TestSlowScannersLeaveGatewayMemoryForOtherPages`.

**Cost.** Other scanners get short pages meanwhile. A page with [one large record](large-record-is-refused-beside-slow-scanners.md) can still get `overloaded`.
