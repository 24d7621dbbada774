# A false empty listing made `backup prune` delete a needed base

- **Found by:** an independent test with faults of object storage. The listing of an increment ended after the XML declaration, and prune deleted its base and exited 0.
- **Cause:** the SDK takes a response without a root element for an empty listing. A server that is shutting down can also send a well-formed empty one.
- **Fix:** every listing retries a response that is not a listing, or cannot be continued. The search for exports confirms an empty listing by asking for `manifest.json` and `continuous.json`, and fails unless both are absent.
- **Test:** `TestIncompleteListingIsRetried`, `TestPruneDeletesNothingAfterAFalseEmptyListing`.
- **Cost:** two requests for each prefix without objects of its own.
- **Still open:** a well-formed listing that omits a child prefix in both searches equals that of a root without it, and a base does not name its increments.
  `TestPruneKeepsTheBaseOfAnIncrementThatListingsOmit` is expected to fail.
