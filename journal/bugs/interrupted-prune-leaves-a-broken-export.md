# A killed prune left an export that no later prune deleted

- **Found by:** an independent test that killed a prune while the deletion of a heartbeat was being retried. The export stayed as `broken`, and kept its base for good.
- **Cause:** any progress file counted as a header, although only the checkpoints and manifests of a pass have one that a listing reads.
- **Fix:** a marked export without one of those is a remnant. That also completes the work of an earlier release's prune, which another order of deletions would not.
- **Test:** `TestPruneCompletesAfterEachFailedDeletion`.
- **Cost:** none.
