# Journal

The journal records why Telwick is as it is: each problem, the options with their numbers, and what failed.
An entry describes the code of its time, and names the commits that it measured. [The manual](../README.md#documentation) describes the present.

- [decisions/](decisions) has one file for each design decision or study. All are listed below.
- [bugs/](bugs) has one file for each bug, with its cause, fix and test. See [Bugs](#bugs).

A decision that the code no longer follows is marked here and at the top of its file. No entry is deleted.

## Decisions

### Scans and pages

- [collisions](decisions/collisions.md): A token holds the key as well as the hash, so equal hashes skip nothing.
- [page-path](decisions/page-path.md): Records are compressed once, into block files that pages send undecoded. **Partly superseded** by [clean-pages](decisions/clean-pages.md).
- [dead-values](decisions/dead-values.md): No page carries a deleted value, and disks purge it on a schedule. **Partly superseded** by [clean-pages](decisions/clean-pages.md) and [quarantine-erasure](decisions/quarantine-erasure.md).
- [clean-pages](decisions/clean-pages.md): Symbol blocks let a page drop single records without decoding the block.
- [page-floor](decisions/page-floor.md): Cached splices of blocks and recent writes.
- [unpaced-scans](decisions/unpaced-scans.md): What unpaced scans cost, and why they delay writes.
- [shared-scans](decisions/shared-scans.md): Jobs share disk reads, and choose their own concurrency.
- [page-signals](decisions/page-signals.md): A page tells its client how long it queued.
- [listings](decisions/listings.md): Small pages of one tag bypass the queue of jobs.
- [search-in-codes](decisions/search-in-codes.md): `contains` searches the compressed symbols.
- [change-scans](decisions/change-scans.md): Watermarks, and how a page proves which keys are gone. **Partly superseded** by [exports-as-cuts](decisions/exports-as-cuts.md).
- [cuts](decisions/cuts.md): A consistent state from one short pause, without clocks or old versions.
- [cuts-at-scale](decisions/cuts-at-scale.md): Making a cut among hundreds of nodes.
- [watermarks](decisions/watermarks.md): Noticing lost writes from version counters. **Partly superseded** by [one-check-for-lost-writes](decisions/one-check-for-lost-writes.md).
- [one-check-for-lost-writes](decisions/one-check-for-lost-writes.md): One history check in place of eight signals.

### The write path

- [multi-raft](decisions/multi-raft.md): One event loop for all Raft groups.
- [pure-group](decisions/pure-group.md): A Raft group without I/O, and a loop that never waits for a file.
- [wire-protocol](decisions/wire-protocol.md): A framed protocol beside gRPC.
- [raft-log](decisions/raft-log.md): One log in shared segment files. **Partly superseded** by [direct-log](decisions/direct-log.md).
- [direct-log](decisions/direct-log.md): Writing the log through io_uring.
- [log-rewrite-collapse](decisions/log-rewrite-collapse.md): Why the log rewrote itself under bulk writes.
- [write-path](decisions/write-path.md): The first profile of a write: held syncs and batched applies. **Partly superseded** by [write-batching](decisions/write-batching.md) and [write-cycle](decisions/write-cycle.md).
- [write-batching](decisions/write-batching.md): A standby follower, and a sync interval that follows the p99. **Partly superseded** by [write-cycle](decisions/write-cycle.md) and [active-follower](decisions/active-follower.md).
- [write-policy](decisions/write-policy.md): One latency target for batching and bulk loads. **Partly superseded** by [write-cycle](decisions/write-cycle.md) and [sequential-callers](decisions/sequential-callers.md).
- [write-cycle](decisions/write-cycle.md): Group commit on a cycle of the wall clock.
- [active-follower](decisions/active-follower.md): One active follower for all partitions of a leader.
- [writer-connections](decisions/writer-connections.md): A second connection whose writes wake no thread.
- [sequential-callers](decisions/sequential-callers.md): Callers that wait for each reply are not delayed.
- [message-path](decisions/message-path.md): The cost of a write's messages.
- [encode-once](decisions/encode-once.md): The client encodes a value, and no replica repeats that.
- [single-processor](decisions/single-processor.md): A lightly loaded node runs on one processor.
- [loop-thread](decisions/loop-thread.md): Whether the loop needs a thread of its own.
- [huge-pages](decisions/huge-pages.md): Huge pages for the heap.
- [large-values](decisions/large-values.md): Large values are sent ahead of their log entries.
- [write-stages](decisions/write-stages.md): Slow writes are counted by the stage in which they waited.

### Data model

- [atomic-batches](decisions/atomic-batches.md): Atomic batches, conditions and adds within one tag.
- [undivided-tags](decisions/undivided-tags.md): No split divides a small tag.
- [several-keys](decisions/several-keys.md): `GetMany`, deletion by prefix, and a start key.
- [version-jumps](decisions/version-jumps.md): The version of a lost write is never reused.
- [enforced-holds](decisions/enforced-holds.md): How a replica refuses a write under a legal hold.

### Storage

- [storage-structure](decisions/storage-structure.md): The packages of the store.
- [delta-compaction](decisions/delta-compaction.md): Recent writes are kept in epochs.
- [rewrite-policy](decisions/rewrite-policy.md): When block files are rewritten, and a constant rate for it. **Partly superseded** by [later-rewrites](decisions/later-rewrites.md).
- [later-rewrites](decisions/later-rewrites.md): Later rewrites, and key filters for gets.
- [late-rewrites](decisions/late-rewrites.md): Rewrites that fall behind get a core of their own.
- [encoded-rows](decisions/encoded-rows.md): Recent writes are stored compressed. **Partly superseded** by [encode-once](decisions/encode-once.md).
- [bulk-load](decisions/bulk-load.md): Imports send runs of compressed blocks.
- [import-over-records](decisions/import-over-records.md): A run over existing records is still stored as a file.
- [bad-disks](decisions/bad-disks.md): What a node does when its disk stalls, fails or fills.
- [block-patches](decisions/block-patches.md): A damaged block is replaced in place.
- [quarantine-erasure](decisions/quarantine-erasure.md): Quarantined data is erased, except for lost writes.

### Flow control

- [background-scheduler](decisions/background-scheduler.md): Scans run in slices that yield to writes. **Partly superseded** by [flow-control](decisions/flow-control.md) and [send-window](decisions/send-window.md).
- [flow-control](decisions/flow-control.md): One backlog level and one token bucket.
- [link-pacing](decisions/link-pacing.md): A rate limit for the link, from its queueing delay. **Superseded** by [link-drains](decisions/link-drains.md) and [send-window](decisions/send-window.md).
- [link-drains](decisions/link-drains.md): That limit tests whether it caused the delay. **Superseded** by [send-window](decisions/send-window.md).
- [send-window](decisions/send-window.md): A window of unacknowledged bytes in place of a rate.
- [batch-admission](decisions/batch-admission.md): Large batches get the capacity that other writes leave.
- [overload](decisions/overload.md): Excess writes are refused early, without effect.
- [write-latency](decisions/write-latency.md): What made writes slow beside scans.
- [returning-node-latency](decisions/returning-node-latency.md): A node's catch-up yields to writes.
- [process-memory](decisions/process-memory.md): `--memory` bounds the process.
- [gateway-memory](decisions/gateway-memory.md): Bounding the memory of HTTP and gRPC pages.
- [connection-limits](decisions/connection-limits.md): A share of the open files for each class of connections.

### Restarts and recovery

- [old-disk-fence](decisions/old-disk-fence.md): A restarted replica asks every voter. **Partly superseded** by [restart-protocol](decisions/restart-protocol.md).
- [restart-protocol](decisions/restart-protocol.md): Boot markers, stamps and exclusions as evidence that a disk is current. **Partly superseded** by [exclusion-witnesses](decisions/exclusion-witnesses.md).
- [exclusion-witnesses](decisions/exclusion-witnesses.md): Witnesses that can always end an exclusion.
- [runtime-directory](decisions/runtime-directory.md): The boot marker must be in memory.
- [sole-voter](decisions/sole-voter.md): Only the boot marker vouches for a sole voter. **Partly superseded** by [recovery-planner](decisions/recovery-planner.md).
- [waiting-replicas](decisions/waiting-replicas.md): A waiting replica names a node; `--trust-disk`. **Partly superseded** by [recovery-planner](decisions/recovery-planner.md).
- [vote-requests](decisions/vote-requests.md): A candidate syncs before it asks for votes.
- [rebuild-keeps-log](decisions/rebuild-keeps-log.md): A rebuilt replica keeps the entries that it acknowledged.
- [snapshot-across-split](decisions/snapshot-across-split.md): A snapshot must not drop the right side of an acknowledged split.
- [losses-and-identity](decisions/losses-and-identity.md): Who declares a node lost, and one process for each identity. **Partly superseded** by [recovery-protocol](decisions/recovery-protocol.md).
- [recovery](decisions/recovery.md): `partition recover` from a survivor that is behind. **Superseded** by [recovery-planner](decisions/recovery-planner.md) and [recovery-protocol](decisions/recovery-protocol.md).
- [recovery-planner](decisions/recovery-planner.md): One pure planner decides a recovery.
- [recovery-protocol](decisions/recovery-protocol.md): A recovery starts a new timeline.
- [undeclared-forks](decisions/undeclared-forks.md): A partition with two histories stops.

### Placement and the control plane

- [control-plane](decisions/control-plane.md): The system partition, the directory and reports.
- [control-plane-scale](decisions/control-plane-scale.md): 50,000 partitions, and the restart of a zone.
- [idle-replicas](decisions/idle-replicas.md): An idle replica takes no ticks.
- [balancer](decisions/balancer.md): Balancing within a bound on each node's peers.
- [voter-sets](decisions/voter-sets.md): Few sets of voters, so that few groups of failures cost a quorum.
- [five-replicas](decisions/five-replicas.md): Five replicas as a setting.
- [partition-size](decisions/partition-size.md): The size of a partition follows the data.
- [load-splits](decisions/load-splits.md): Sequential keys cause no endless splits.
- [move-redundancy](decisions/move-redundancy.md): A move keeps the old replica until the new one has its entries.
- [long-moves](decisions/long-moves.md): An interrupted snapshot resumes.
- [log-archive](decisions/log-archive.md): Peers keep their log for an absent node.
- [incremental-snapshots](decisions/incremental-snapshots.md): A snapshot of only the changed records.
- [failover](decisions/failover.md): The time to replace a failed leader.
- [node-health](decisions/node-health.md): One model of full, slow and partly reachable nodes.
- [slow-nodes](decisions/slow-nodes.md): Detecting a slow disk, a slow network or a blocked port.
- [zone-repair](decisions/zone-repair.md): The repair of a lost zone waits, and leaves room.
- [maintenance](decisions/maintenance.md): The maintenance of a zone.
- [feature-level](decisions/feature-level.md): One number says which commands every node understands.
- [level-3](decisions/level-3.md): A build runs only beside the preceding release at its newest level.
- [job-model](decisions/job-model.md): Seeded tests of the guards and exit codes of jobs, and the bugs that they find.

### Clients and interfaces

- [public-api](decisions/public-api.md): The public Go API.
- [client-retries](decisions/client-retries.md): One layer of retries in the Go client.
- [cluster-discovery](decisions/cluster-discovery.md): How a client finds its cluster and its nodes.
- [client-fleet](decisions/client-fleet.md): The cost of 2,000 clients.
- [python-client](decisions/python-client.md): The Python client uses HTTP, and checks every page.
- [arrow-scans](decisions/arrow-scans.md): Scans as Arrow streams.
- [gateway-scans](decisions/gateway-scans.md): HTTP and gRPC pages are compressed and paced.
- [local-gateway](decisions/local-gateway.md): A gateway on the job's host.
- [status-page](decisions/status-page.md): What the status page shows during faults.
- [operator-manual](decisions/operator-manual.md): Trials of the manual, and what the release archive holds.

### Backups

- [export-format](decisions/export-format.md): The native export format.
- [export-commit](decisions/export-commit.md): How an export commits, and which process owns it.
- [export-fragments](decisions/export-fragments.md): Saving the progress of a slow export.
- [job-segments](decisions/job-segments.md): One job on several hosts. **Partly superseded** by [shared-catch-up](decisions/shared-catch-up.md) and [job-record](decisions/job-record.md).
- [shared-catch-up](decisions/shared-catch-up.md): How the segments of an export finish together. **Partly superseded** by [exports-as-cuts](decisions/exports-as-cuts.md).
- [exports-as-cuts](decisions/exports-as-cuts.md): An export is a cut, or updates itself to a later one.
- [increment-costs](decisions/increment-costs.md): What an increment costs, and counting deleted keys.
- [chain-repair](decisions/chain-repair.md): A base is found by its checksum.
- [continuous-backup](decisions/continuous-backup.md): Rounds of changes, merged by the reader. **Partly superseded** by [continuous-backup-on-cuts](decisions/continuous-backup-on-cuts.md).
- [continuous-backup-on-cuts](decisions/continuous-backup-on-cuts.md): Each state of a continuous backup is a cut.
- [retention](decisions/retention.md): Listing, merging and pruning backups.
- [prune-safety](decisions/prune-safety.md): What a prune may trust.
- [encryption](decisions/encryption.md): Encrypted exports, and a job key for their metadata.

### Imports, copies and audits

- [job-safety](decisions/job-safety.md): Jobs that cannot succeed with a wrong result. **Partly superseded** by [one-check-for-lost-writes](decisions/one-check-for-lost-writes.md), [destination-lock](decisions/destination-lock.md) and [job-record](decisions/job-record.md).
- [job-record](decisions/job-record.md): One record for each import or copy.
- [destination-lock](decisions/destination-lock.md): A copy locks its destination. **Partly superseded** by [job-record](decisions/job-record.md).
- [import-modes](decisions/import-modes.md): What an import and an audit assume by default. **Partly superseded** by [job-record](decisions/job-record.md).
- [copy-and-audit](decisions/copy-and-audit.md): A copy over a long link, and the lookups of an audit.
- [job-control](decisions/job-control.md): Listing, slowing and cancelling running jobs.
- [lag-and-progress](decisions/lag-and-progress.md): How lag and progress are measured.
- [text-input](decisions/text-input.md): Reading JSON Lines and CSV.
- [ambiguous-input](decisions/ambiguous-input.md): Text that can be read in two ways is refused.
- [escaped-text-input](decisions/escaped-text-input.md): The escaped text output of databases.

### Measurements

- [benchmark](decisions/benchmark.md): Verifying every record at full speed.
- [baseline](decisions/baseline.md): The first measurement.
- [production-benchmark](decisions/production-benchmark.md): A benchmark with real links and aged data.
- [peers](decisions/peers.md): Comparisons with other databases.
- [interfaces](decisions/interfaces.md): The cost of each interface.
- [night-cost](decisions/night-cost.md): The CPU time of a paced night.
- [dense-night](decisions/dense-night.md): A night on large nodes.
- [scaling](decisions/scaling.md): Scaling on separate machines.
- [night-on-many-machines](decisions/night-on-many-machines.md): A whole night on hundreds of machines, under faults.
- [where-the-time-goes](decisions/where-the-time-goes.md): A run on 450 servers.
- [where-the-write-time-goes](decisions/where-the-write-time-goes.md): What each step of the write path gained.
- [release-measurements](decisions/release-measurements.md): The commit and commands behind the manual's figures.
- [last-percent](decisions/last-percent.md): A follower's read suspends the standby only briefly; four other changes were dropped.
- [tuning-mechanisms](decisions/tuning-mechanisms.md): Which tuning mechanisms pay.
- [cost-of-the-fixes](decisions/cost-of-the-fixes.md): What the correctness fixes cost in speed.

### Testing

- [simulation](decisions/simulation.md): The simulation, and what it found.
- [exact-replay](decisions/exact-replay.md): A seed replays exactly.
- [simulating-a-copy](decisions/simulating-a-copy.md): Simulating a copy and an upgrade.
- [promise-check](decisions/promise-check.md): An independent check of the promises.
- [planted-bugs](decisions/planted-bugs.md): Whether the tests notice a removed safeguard.
- [fuzzing](decisions/fuzzing.md): Fuzzing the decoders.
- [limits](decisions/limits.md): Each stated limit under a memory cap.
- [fault-test-review](decisions/fault-test-review.md): Reviews of changed fault tests.
- [chance-failures](decisions/chance-failures.md): Tests that failed by chance.
- [ci-duration](decisions/ci-duration.md): How CI uses its cores.
- [cluster-suspicions](decisions/cluster-suspicions.md): Suspected faults that did not reproduce.
- [recovery-leads](decisions/recovery-leads.md): Suspected faults of recovery that needed no fix, or had none.

## Bugs

Each file is named after its symptom, so search by word: `ls journal/bugs | grep split`, or `grep -l TestName journal/bugs/*`.
[Known issues](../docs/known-issues.md) lists those that are still open. Entries about `--trust-disk`, forced losses, `partition recover`, restore markers
or an export's catch-up concern mechanisms that 0.4.0 has removed. Start with these:

| Area | Entries |
| --- | --- |
| Restarts and restored disks | [marker-restored-with-the-disk](bugs/marker-restored-with-the-disk.md), [two-outages-stop-the-cluster](bugs/two-outages-stop-the-cluster.md), [two-restored-disks-lose-writes](bugs/two-restored-disks-lose-writes.md), [memory-snapshot-loses-writes](bugs/memory-snapshot-loses-writes.md) |
| Recovery | [replaced-pair-keeps-serving](bugs/replaced-pair-keeps-serving.md), [recovery-continues-from-a-removed-replica](bugs/recovery-continues-from-a-removed-replica.md), [forced-loss-undoes-a-split](bugs/forced-loss-undoes-a-split.md), [false-trust-loses-writes](bugs/false-trust-loses-writes.md) |
| Splits, moves and elections | [missed-split-deletes-the-last-copy](bugs/missed-split-deletes-the-last-copy.md), [move-lowers-redundancy](bugs/move-lowers-redundancy.md), [rebuild-loses-synced-entries](bugs/rebuild-loses-synced-entries.md), [learner-blocks-the-election](bugs/learner-blocks-the-election.md) |
| Noticing lost writes | [job-spans-a-restore](bugs/job-spans-a-restore.md), [scan-misses-a-restore-of-an-unavailable-partition](bugs/scan-misses-a-restore-of-an-unavailable-partition.md), [split-reported-as-lost-writes](bugs/split-reported-as-lost-writes.md) |
| Disks and erasure | [different-damaged-blocks](bugs/different-damaged-blocks.md), [deletes-do-not-free-a-full-disk](bugs/deletes-do-not-free-a-full-disk.md), [write-stall-after-compaction](bugs/write-stall-after-compaction.md), [quarantined-data-outlives-purge-after](bugs/quarantined-data-outlives-purge-after.md) |
| Networks and overload | [node-behind-wrong-mtu](bugs/node-behind-wrong-mtu.md), [silent-name-server](bugs/silent-name-server.md), [overload-collapses-writes](bugs/overload-collapses-writes.md), [slow-scanners-hold-all-page-memory](bugs/slow-scanners-hold-all-page-memory.md) |
| Membership and readiness | [node-joins-another-cluster](bugs/node-joins-another-cluster.md), [concurrent-inits-livelock](bugs/concurrent-inits-livelock.md), [ready-before-catch-up](bugs/ready-before-catch-up.md) |
| Clients | [stale-endpoint-selects-the-cluster](bugs/stale-endpoint-selects-the-cluster.md), [context-cause-passes-for-a-result](bugs/context-cause-passes-for-a-result.md), [python-mixes-clusters](bugs/python-mixes-clusters.md) |
| Backups | [export-misses-a-moving-record](bugs/export-misses-a-moving-record.md), [segments-succeed-without-a-backup](bugs/segments-succeed-without-a-backup.md), [empty-listing-makes-prune-delete-a-base](bugs/empty-listing-makes-prune-delete-a-base.md) |
| Imports, copies and audits | [import-overwrites-its-live-source](bugs/import-overwrites-its-live-source.md), [nightly-copy-reverts-a-cut-over](bugs/nightly-copy-reverts-a-cut-over.md), [late-write-of-an-earlier-copy](bugs/late-write-of-an-earlier-copy.md), [audit-passes-destroyed-evidence](bugs/audit-passes-destroyed-evidence.md) |
| Certificates | [scripted-ca-rotation](bugs/scripted-ca-rotation.md), [ca-bundle-loses-a-certificate](bugs/ca-bundle-loses-a-certificate.md), [unused-connection-outlives-certificate](bugs/unused-connection-outlives-certificate.md) |
