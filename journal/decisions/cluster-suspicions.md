# Suspected faults of the cluster that did not reproduce

A review of the journal and the documented limits of `195fd36` raised these. The real processes ran on 32 shared cores at load averages of 180 to 500, so no figure here is a benchmark.

| Suspicion | What ran | Result |
| --- | --- | --- |
| The 57 failed seeds of [that release](simulation.md): stale reads after a recovery, stuck partitions, an unavailable system partition | Those seeds, and 7100000 to 7100499 | All passed. A seed gives another run on other code, so this does not explain the old failures |
| Two violations in a fault run, one of an unknown rule | `test/promises`, and the checker's tests | Passed. The old report is lost. A search that times out fails its run, so it hides nothing |
| Of three nodes, one returns after minutes as another fails | `TestOneOfThreeNodesReturnsAfterMinutesAsAnotherFails` | Serves after 0.5 s. Three nodes no longer exclude one |
| No quorum for 8 s after a split that a follower has missed | `TestLeaderCrashesAfterASplitThatAFollowerHasMissed` | Serves after 11 ms |
| The controller does not answer beside a silent member | `TestSettingChangesAfterTheControllerLosesPower` | Answers after 2.25 s. Members are still called in turn, which only delays the call |
| A node outgrows `--memory 256MiB` under long overload | The run of [the rewrite policy](rewrite-policy.md#overload), unpinned; and 4,000 pending puts for 210 s | Peaks of 228 and 188 MiB. The second was flat after 80 s |
| A job's memory has no bound | An export of 1 GiB in values of 200 KB, from 64 partitions | 80 MiB by default, and 559 MiB with `--workers 1024`. That is the documented cost of each busy worker |
| The status advises `--force` for nodes that are up | 36 statuses across the creation and a restart of 9,999 partitions; `TestStatusAdvisesForceOnlyForAwaitedNodesThatAreDown` | Never for a node that answered. Once, during `cluster init`, a running node missed the status timeout, and so was listed as down with that advice |
| The log's index is outside `--memory` | A reading of the code | Entries that are kept for followers are limited by count, to 3/32 of `--memory`. [Recent writes](../bugs/deduplication-memory.md) have a bound too |

Two others did reproduce later: [the collapse under overload](../bugs/overload-collapses-writes.md), and [small writes behind large puts](../bugs/small-writes-wait-behind-large-puts.md).
