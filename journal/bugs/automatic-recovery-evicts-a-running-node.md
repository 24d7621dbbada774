# An automatic recovery evicted a node that served

**Found by** an independent test of recoveries. With one cut link and `auto-recover-after`, a rebooted node evicted the node that it could not reach, and puts failed for 18 s.
Reading showed a second case: once the timer had expired, a node that failed later was evicted at once.

**Cause.** The coordinator alone decided which nodes were absent, and one timer covered all of them.

**Fix.** Before the exclusion, and again before the seal, every present node probes the absent ones, as for `declare-lost`. One contact refuses the attempt, and so does a probe without an answer.
Each absent node must also have been silent for the whole delay. The first probe counts the time for which replicas have waited for that node, and the later ones count from the first that missed it.

**Rejected.** The lease's contact table, since only the controller's node fills it while the system partition serves.

**Test.** `TestAutomaticRecoveryEvictsNoNodeThatAnotherReaches`, `TestAutomaticRecoveryCountsItsDelayFromTheFailureOfANodeThatWasReached`, `TestAutomaticRecoveryGivesEachAbsentNodeTheWholeDelay`.

**Cost.** Each probe takes up to 3.5 s, and a call from every present node to every absent one. An absent node that no replica waits for doubles the delay. No automatic recovery starts beside a present node of 0.4.0.
