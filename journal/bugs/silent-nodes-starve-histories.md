# Silent nodes starved the histories of available partitions

- **Found by:** an independent test of the clients. Just after two nodes fell silent, most available partitions got no history, so a Python scan missed a restore.
- **Cause:** 64 queries of silent partitions occupied the fan-out of `FetchAvailableWatermarks` for its whole timeout. Go scans and jobs had the same fault, and so had many distant partitions.
- **Fix:** a query may exceed the fan-out when it would otherwise not start in the first half of the timeout. Jobs use that function too.
- **Rejected:** cancelling silent queries. On a slow cluster that would discard every answer.
- **Tests:** `TestSilentPartitionsDoNotStarveTheWatermarksOfOthers`, `TestInitialWatermarksOfManyDistantPartitionsArriveInTime`.
- **Cost:** up to 2,048 more queries in flight for each client or gateway, for 2 s. With more silent partitions than that, the rest is left to the later queries of the scan.
