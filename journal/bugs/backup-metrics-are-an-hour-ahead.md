# The backup metrics were an hour ahead during daylight saving time

**Found by** an independent test of the guides.

**Cause.** `fromdate` of jq 1.6 adds the local offset of daylight saving time.

**Fix.** The script runs jq with `TZ=UTC`.

**Test.** The end of `TestExportTaskRepeatsAnInterruptedVerification`. It can fail only with jq 1.6.

**Cost.** None.
