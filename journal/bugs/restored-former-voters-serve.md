# Restored former voters served old values, and acknowledged writes that were then dropped

**Found by** a review, and reproduced by an independent test. [An earlier entry](../decisions/recovery-leads.md) held that no fix exists, because the three nodes cannot tell their disks from current ones. They can wait, at a cost.

**How it showed.** A partition moved from three of six nodes to the other three. The first three then booted on earlier copies of their disks, while the others were down.

**Cause.** The fence asked only the voters of the restored descriptor, which all agreed. Three of six nodes also renew a lease.

**Fix.** Without evidence of an intact disk, a data replica passes its fence only with a [confirmed directory](../../docs/restart-protocol.md#the-fence).

**Tests.** `TestRestoredFormerVotersServeNothingWhileTheirSuccessorsAreDown`. The other tests of `test/timeline/former_voters_test.go` bound the cost.

**Cost.** A partition whose voters are all up now waits if all of these hold: every running node has restarted or lost its lease, so many of its voters have rebooted that the rest are no quorum,
at least two nodes and over a fifth of the cluster are down, and the system partition does not serve. An example is a power failure of the site after which two of nine machines stay off, and one is a voter of the system partition.
All partitions then wait for one of them or for `cluster recover`. Before, only those with a replica on them did. Clusters of three or four nodes are unaffected.

**Still open.** The former voters serve if the directory has lost the moves too:

- Every voter of the system partition, or four fifths of the cluster, are restored, and two nodes are down. Disks that were copied before the successors joined equal those of a whole cluster, so no rule can stop them.
- No running node had saved any of the moves before it stopped. A node saves its directory within 1.5 s, or 7.5 ms for each partition.

**Rejected.**

- A strict majority of the nodes. Three restored nodes of five are one, and a restored controller removes the down nodes that it takes for empty from the lease membership.
- The controller alone. After a power failure the system partition needs all five of its voters, so one dead machine could stop every partition.
- All nodes but one, in a cluster of any size. With 2 of 30 machines off after a power failure, all 120 partitions of `TestRecoveryEndsTheWaitAfterAPowerFailureWithoutALoss` waited, instead of 24.

**A bug of this fix.** A new cluster waited for the confirmation too, so a chosen first leader sometimes lost its election: `TestEachLeaderOfANewClusterHasOneActiveFollower` failed 57 of about 810 runs. The request of `cluster init` now confirms the first directory.
