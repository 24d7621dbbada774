# A removal of holds was in no log

- **Found by:** an independent test, which paused two of three nodes during `hold remove`. One request of 256 holds applied without a line.
- **Cause:** the leader logged a removal only with its successful reply. The entry of a failed request can commit later.
- **Fix:** a node also logs `removing legal holds`, with the case and the count, before it can propose the entry.
- **Test:** `TestRemovalIsLoggedAlthoughItsRequestFails`.
- **Cost:** one more line for each attempt. The counts of those lines are an upper bound.
