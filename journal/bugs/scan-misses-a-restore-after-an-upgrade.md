# Scans and jobs missed a restore during or after an upgrade

**Found by** an independent test of the clients. Python, `ScanPages` and `FindRollbacks` missed a restore of every disk after a direct upgrade from `598f809`, and beside one node of `195fd36`.
`export` and `copy` exited 0 in both cases, and `audit` and `import` use the same monitor. Change scans did not: a head that a replica does not know gives a complete page.

## A history that starts late

**Cause.** A replica of `598f809`, or the survivor of a recovery, starts its history at a point of its own. Its first two branches were not shared, so it gave no head until a second leader had written.

**Fix.** A new term starts the same branch on every replica, so a placeholder now keeps that branch out of the two local ones. At level 1, a leader without a shared head also
proposes an empty branch, which covers a partition that takes no write. It is closed, so that the next write's branch does not depend on it.

**Tests.** `TestReadersNoticeARestoreOfDataOfTheFirstRelease`, `TestHistoryThatStartsLateShowsARestoreFromItsFirstNewTerm`.

## Nodes of the last release

**Cause.** Their answers have no shared head and no verdict, and counted as the partition's answer. Python took `not_found` for a passed verification.

**Fix.** A query with such an answer goes to the other voters, and Python asks the other endpoints. A verification waits for those that may be able to answer. A page or a write reply without a
shared head has the earlier heads verified, unless it is on a known branch.

**Tests.** `TestReadersNoticeARestoreBesideNodesOfTheRelease`, `TestWriteReplyWithoutAHeadIsFollowedByAQuery`, `python/tests/test_upgrade.py`.

**Cost.** During an upgrade, up to three small requests for a query, and up to six for a job's write to an old leader.

**Still open.** Before the level rises, a partition can lack a shared head: if none of its replicas is upgraded, or if it has data of `598f809` and no later write. An old node cannot tell a lost head from one
that precedes its history, and cannot apply an empty branch. A Python client needs one upgraded endpoint. `TestReadersNoticeARestoreOfPartitionsWithoutAnUpgradedReplica` and `TestReadersNoticeARestoreOfIdleDataOfTheFirstReleaseBelowLevel1` are expected failures.
For Python, `test_scan_without_an_upgraded_endpoint_reports_a_restore` is one.

## Writes during a parallel scan

**Found by** a review of that fix. After a leader change, `FindRollbacks` omitted a partition that had lost records which the scan had read from a node of `195fd36` (5 of 6 runs).

**Cause.** The head of such a page is not shared, so the checkpoint kept only the head from the start.

**Fix.** Before the handler gets such a page, the scan fetches a shared head from another replica, unless the page's head has not moved.

**Tests.** `TestFindRollbacksReportsTheLossOfWritesThatAnOldReplicaServedDuringTheScan`, `TestFindRollbacksReportsTheLossOfAWriteInAPageWithoutASharedHead`.

**Cost.** During an upgrade, up to three small requests for each page of a partition that takes writes. While its upgraded replicas are down, there is no shared head.

## A delay of every page beside a down node

**Found by** an independent test of that fix. With two nodes of `195fd36` and a third one down, 100 MB took 10.8 s instead of 0.2 s.

**Cause.** The query before each page waited 100 to 500 ms for the down voter, and gave no shared head.

**Fix.** After such a query, the scan skips the partitions whose last query gave none, for 20 times its duration and at most 10 s. Other partitions are followed as before. The case takes 0.5 s.

**Test.** `TestDownNodeDoesNotDelayEveryPageOfPartitionsWithoutASharedHead`.

**Cost.** If the first upgraded replica of a partition starts during a scan, pages from the old ones stay without a shared head until that partition's next query.
