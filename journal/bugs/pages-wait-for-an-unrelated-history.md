# Every Python page took 1 s while the first partition was unavailable

**Found by** an independent test of the client fixes. It was a regression, and was never released.

**Symptom.** 20 pages of a healthy partition took 20 s.

**Cause.** Each segment starts with the history of the first partition. The gateway waited 1 s for its verdict, and returned it unverified for the next request.

**Fix.** A node that is [older than the history](last-page-skips-the-history.md) replaces it with that of the page. The 20 pages take 1.04 s.

**Test.** `TestHistoryOfAnUnavailablePartitionDelaysOnlyOnePage`.
