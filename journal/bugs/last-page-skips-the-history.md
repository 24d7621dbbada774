# A Python scan missed a restore while the cluster started

**Found by** an independent test of the client fixes.

**Symptom.** A scan that retried while the nodes started after a restore of every disk ended normally, with 100 of 900 records.

**Cause.** The gateway waited 1 s for the verdict on `Telwick-History`, but 5 s for the page, and left the verdict to the next request. A last page has none.

**Fix.** A history carries the time of its page. A node that has started since then serves no page without a verdict. An older node proves that not every disk was restored.
The comparison needs clocks that agree to within the downtime of a restore.

**Test.** `TestLastPageIsRefusedWhileARestoredClusterStarts`.

**Cost.** On a restarted node, a page also needs the partition of the previous page.
