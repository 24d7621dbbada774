# A split under writes made jobs report lost writes

**Found by** an independent test with 40 concurrent exports.

**Symptom.** 15 of 43 exports failed after 3 splits with "its versions went back, as after a restore of every disk". The
checkpoint stored that, so every resume failed too. `copy`, `diff`, `audit`, `scan` and `FindRollbacks` reported the same.

**Cause.** A node takes a page's watermark at the read barrier, and opens the view after admission. If the partition splits
in between, the page holds later writes of the left side. The client raised the counter of the whole parent above those,
and the right side's next reply was lower.

**Fix.** `Watermark.PageEnd` limits the raised counter to the positions before the end of the page, which the left side
owns. It is in the client, so it also holds with nodes of the previous release. Clipping `Watermark.Interval` was
rejected: change scans join their marks by it, and would keep one for each page.

**Tests.** `TestWriteAfterASplitDuringAPageIsNoRollback`, and `test/nightly` on real processes.

**Cost.** None.
