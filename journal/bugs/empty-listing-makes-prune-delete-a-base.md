# A false empty listing made `backup prune` delete a needed base

- **Found by:** an independent test with faults of object storage. The listing of an increment ended after the XML declaration, and prune deleted its base and exited 0.
- **Cause:** the SDK takes a response without a root element for an empty listing. A server that is shutting down can also send a well-formed empty one.
- **Fix:** every listing retries a response that is not a listing, or cannot be continued. The search for exports confirms an empty listing by asking for `manifest.json` and `continuous.json`, and fails unless both are absent.
- **Test:** `TestIncompleteListingIsRetried`, `TestPruneDeletesNothingAfterAFalseEmptyListing`.
- **Cost:** two requests for each prefix without objects of its own.
- **Still open:** a well-formed listing that omits a child prefix in both searches equals that of a root without it, and a base does not name its increments.
  `TestPruneKeepsTheBaseOfAnIncrementThatListingsOmit` is expected to fail.

## Why an omitted prefix cannot be detected

Take a root with the base B and its increment I, and a root with B alone. If listings omit I, every request that names no file of I has the same response in both, and
the name of I is arbitrary and stored nowhere else. Prune must delete B in the second root, so it does in the first. The same holds for `backup list` and an empty listing of the root.

- A listing without a delimiter, or a third search, only asks the same server again.
- An increment could write its name into its base. That helps no existing increment, needs write access to finished exports, and would keep a base for ever once an increment is moved or deleted by hand. It was not built.
