# A node of a new cluster had a stale directory for 11 s

- **Found by:** repeated starts of new clusters, in about 1 of 300.
- **Cause:** a node whose sources refused its first watch fell back to random nodes, which could be as stale as itself, and did not return to its sources. Each refusal also doubled the stall timeout, from 0.7 s to 11.2 s.
- **Fix:** a stall of the fallback sends the node back to its sources, and only stalls double the timeout. A fallback that fails at once is still followed by another, so that a node whose peers have all moved does not wait for their former addresses again.
- **Tests:** `TestNodeReturnsToItsSourcesFromAStaleFallback`. `TestStallTimeoutGrowsUntilASlowUpdateArrives` covers the purpose of the doubling.
- **Cost:** none known.
