# An orphaned log removed the evidence of unrelated partitions

- **Found by:** a review of missed splits, and reproduced in a test of one node.
- **How it showed:** a node dropped a log that had no replica, and forgot every vacated span with the same replica ID. The right side of an unrelated missed split would then wait for a voter that is down. No write was at risk.
- **Cause:** `vacatedSpanStore.forget` matched only the replica ID, which repeats across partitions.
- **Fix:** a replica inherits only from a span that contains its partition's start, and only those spans are forgotten. If no route names the log's partition, every span with that replica ID still is.
- **Tests:** `TestOrphanedLogKeepsTheInheritedFenceOfAnotherInterval`. `TestOrphanedLogTakesTheInheritedFenceWithIt` has the partition without a route.
- **Cost:** none.
