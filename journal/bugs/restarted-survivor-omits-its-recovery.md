# A restarted survivor answered a check-in without its recovery

**Found by** an independent test of [the check-in fix](check-in-misses-a-new-recovery.md), on three nodes.

**Symptom.** A data partition was recovered before the system partition, and the survivor was killed and restarted at once. The replaced pair resumed just as its port opened, and acknowledged two puts that were lost.

**Cause.** A starting node answers from its saved directory before it loads its replicas. That file is saved only when the directory's version changes, which needs the system partition.

**Fix.** While a loss is provisional, the survivor saves its directory before it responds. A final loss needs no route, since that node is refused.

**Test.** `TestRecoveredRouteIsSavedBeforeTheResponseWhileALossIsProvisional`.

**Cost.** One write of the directory for each such recovery. In the documented order, that is only the system partition's.

**Limit.** A pair that resumes while the survivor is down [still serves](replaced-pair-keeps-serving.md#still-open), since it is a majority of the cluster.
