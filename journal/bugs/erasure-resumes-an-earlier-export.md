# The runbook's erasure left the erased records in its new export

**Found by** an independent test of the guides.

**Cause.** The step "take an export" resumed an interrupted one, at its cut from before the deletion. Nothing checked the result.

**Fix.** The step runs `telwick-backup export --new`. The procedure lists every export after the deletion, unfinished ones too, and ends with a check that none of them remains.

**Rejected.** A check by start time compares two clocks. A count of the erased keys in each export misses the earlier states of a continuous backup.

**Test.** `TestErasureStepsLeaveNoErasedRecordBesideAnInterruptedExport` runs the page's code blocks.

**Cost.** None.
