# A node without records of an interval omitted its recovery

**Found by** `test_resumed_scan_fails_after_a_recovery_and_a_new_scan_succeeds`: right after `cluster recover`, 7 of 37 first pages of a segment listed no recovery. The test was at first weakened to read the whole segment.

**Cause.** A node stored only the intervals of the plan of which it had records. It learned the other routes from the new controller, and its gateway meanwhile answered from the former ones.
The page of the recovered interval always reported the recovery. The empty page at the end of the order, which asks no partition, did not.

**Fix.** Every present node also stores the intervals without the quorum `present`, so it has their routes before it serves in the new timeline.

**Rejected.** If the command waited for every directory, a scan that runs beside it would still miss the recovery. If the gateway waited for the controller, it would not know when the controller has every route.

**Cost.** One descriptor for each such interval and each present node, as for abandoned intervals before. A recovery in which every quorum is present sends nothing more.
The worst case is not measured. If two zones of 600 nodes with 50,000 partitions are lost, the coordinator sends 200 nodes 6 to 10 MB each, by estimate. That takes 10 to 16 s at 1 Gbit/s, of a step's 20 s, beside the renewals of the attempt.
A bound on the bytes in flight, with a timeout for each node instead of the step, would remove that limit.

**Tests.** `TestNodeWithoutRecordsOfAnIntervalListsItsRecoveryAtOnce`, and the Python test in its strict form.
