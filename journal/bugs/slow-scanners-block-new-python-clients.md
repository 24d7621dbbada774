# Slow HTTP scanners made the first call of a Python client fail

**Found by** an independent test of the gateway fixes. It was a regression, and was never released.

**Symptom.** Beside 40 scanners that each read 25 KiB/s from its endpoint, the first `get` of a new client failed after 30 s.

**Cause.** The client identifies a cluster by the empty page at the end of the order. That page waited for page memory, which slow readers now keep for up to a minute.

**Fix.** The page of an empty interval takes no page memory.

**Test.** `TestEmptyPageNeedsNoGatewayMemory`.

For the other pages, see [slow scanners](slow-scanners-hold-all-page-memory.md).
