# A slow minority of the endpoints is noticed late

**Found by** an independent test of the clients; it remains of [a stale endpoint](stale-endpoint-selects-the-cluster.md).

**Symptom.** If a majority of the endpoints is of one cluster, and the others are over 0.5 s slower, the first calls use the majority's cluster without an error.
Later calls failed only if the slow endpoint answered the first handshake, within 3 s. One that was paused for longer, or restarting, was never compared.

**The first calls are part of the fault model.** Until an endpoint answers, a client sees the same whether it is dead or slow, and beside a dead one the call is promised to start after 0.5 s.
Waiting for all would let one dead host stop every new client and command.

**Fix of the detection.** A client without a cluster ID asks each endpoint that has not answered again, once a second, and a conflict fails every later call.

| Choice | Reason |
| --- | --- |
| No time limit | A new client would refuse the same endpoints, so a limit would only make the result depend on the client's age |
| Go stops asking an address that the directory lists as a member | Otherwise a cluster that takes over the address of a dead node would end a correct job. Python has no directory |
| Python's calls start the probes | A permanent thread would not survive a fork, and makes a later fork unsafe |

**Tests.** `TestEndpointOfASecondClusterEndsTheClientHoweverLateItAnswers` failed in five of its six cases before. `TestSecondClusterAtTheAddressOfADeadMemberDoesNotEndTheClient`, and
Python's `test_endpoint_that_was_down_ends_the_client_if_it_is_of_a_second_cluster`.
