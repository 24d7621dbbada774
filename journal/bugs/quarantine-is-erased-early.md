# Quarantined data was erased after 12 hours, not 18

**Found by** an independent test of salvage.

**Cause.** The eraser and the store read their periods through one method name. The store's is `purge-after` minus `max-cut-age`, and no cut holds quarantined files.

**Fix.** The store's method is now `GetStorePurgeAfter`, and the eraser gets the whole setting.

**Test.** `TestQuarantinedDataStaysForThreeQuartersOfPurgeAfter`. The earlier tests had only the upper bound.

**Cost.** Quarantined data takes its space for the documented time.
