# With clock skew, a write during a failover has an unknown outcome (open)

**Found by** the simulation, and then shown by a directed test in virtual time.

**Symptom.** The leader loses power while the other nodes' clocks are a minute behind. A put ends with "outcome unknown" after 1.5 s, although its timeout is 20 s. The answer is true, and later puts succeed.

**Cause.** Deduplication records are evicted by the time in the request's ID, so a leader refuses an ID that is over 5 s ahead of its clock. The client cannot take a new ID while the first attempt is unanswered, because both could apply.

**Why it is not fixed.** Accepting such an ID would let one wrong clock raise the eviction floor, and expire the requests of all other clients. Deduplication by sessions needs another protocol and stored format, and was not built.

| Attempt in the client | Outcome |
| --- | --- |
| Repeat the request with its sequence number and the partition's time | Tried on the state machine. Once that record was evicted, a late copy of the first attempt applied again, at versions 1 and 302 |
| Repeat it unchanged until the leader's clock catches up | Safe, but not built. It covers only a skew below the timeout, and four such requests can block a client's other writes to the partition meanwhile |

**Test.** `TestWriteDuringAFailoverHasAKnownOutcomeWithClockSkew` expects the failure.
