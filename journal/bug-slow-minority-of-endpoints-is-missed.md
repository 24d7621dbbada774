# A slow minority of the endpoints is noticed late (open)

**Found by** an independent test of the clients; it remains of [a stale endpoint](bug-stale-endpoint-selects-the-cluster.md).

**Symptom.** If a majority of the endpoints is of one cluster, and the others are over 0.5 s slower, the first calls use the majority's cluster without an error. Later calls fail.

**Status: impossible** without a cluster ID. Until an endpoint answers, a client sees the same whether it is dead or slow, and beside a dead one the call is promised to start after 0.5 s.
Waiting for all would let one dead host delay every new client and command by 3 s, and fail those with a shorter context.

**Test.** `TestSlowEndpointOfASecondClusterIsNoticedBesideAMajority` expects the failure.
