# A refused write had an unknown outcome

**Symptom.** On a loaded machine, a batch for a read-only cluster ended with "write outcome unknown" instead of a plain refusal.

**Cause.** A leader refuses a write when its entry applies, so the refusal waits for two syncs. After 250 ms plus the last latency, the client also asks a follower.
If the leader's refusal arrived before that follower's redirect, the exchange ended with an attempt pending. On virtual time, with 15 ms links, syncs of 110 ms reproduce it.

| Option | Result |
| --- | --- |
| Treat the refusal as final | Wrong. A partition does not record a refused request, so the pending attempt can apply on a new leader after read-only mode has ended |
| Record refusals in the request table | A new replicated format, and refused writers would evict the records of applied ones |
| **Send no further attempt, and wait for the pending ones** | Chosen. A success wins, a redirect leaves the refusal, and anything else is still unknown |

**Cost.** Beside a silent follower, the error arrives when that attempt fails instead of at once, and is still "outcome unknown".

**Tests.** `TestReadOnlyClusterWithSlowSyncsRefusesABatchWithAKnownOutcome`, and the three `TestRefusal…` tests of `kvclient`.
