# A short context fails beside one silent endpoint of two (open)

**Found by** an independent test of the fix for [a stale endpoint](stale-endpoint-selects-the-cluster.md).

**Symptom.** The first call of a Go client fails with a retryable error if its context ends within 3 s.

**Status: impossible** without a cluster ID. Until the second endpoint answers, a client sees the same whether it is dead or slow. If it is slow, the first may be the stale one, and the call would use the wrong cluster.

**Test.** `TestShortContextSufficesBesideOneSilentEndpointOfTwo` expects the failure, and passes its control with `ClusterID`.
