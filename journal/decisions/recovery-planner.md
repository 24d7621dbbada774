# One pure planner decides a recovery

**Problem.** Three commands took a risk: `--trust-disk`, `node declare-lost --force` and `partition recover`. The last decided between calls, in the operator's process, and changed
a live replica. Its file changed in 17 commits, and sent its case as five request fields. Most of the known losses involved one of the three, and each fix added a case whose tests found another.

## Options

A prototype let a restored node and an outdated one continue, and then started the others, in 20 combinations of lost and later splits, moves and elections:

| Continuation | Correct and recorded | Waits | Unrecorded loss | Later writes lost, or never repaired |
| --- | --- | --- | --- | --- |
| `--trust-disk` | 0 | 8 | 8 | 4 |
| Evict the awaited node | 12 | 8 | 0 | 0 |
| **Evict every absent node** | **20** | 0 | 0 | 0 |

So a recovery starts a [timeline](recovery-protocol.md) of the nodes that answer. A timeline for each partition was rejected: a lost move has voters that no survivor knows, and a lost split
has a partition that none knows. The 20 cases are now `TestWritesAfterARecoverySurviveTheReturnOfALostHistory`. [The rules](../../docs/restart-protocol.md#the-recovery-plan) are in the docs. These were the choices within them:

| Question | Chosen | Rejected |
| --- | --- | --- |
| Which records continue | Greatest start bound, last term, last index | The epoch, or the latest write: a deposed leader can have the greater of both |
| When a plan is applied | Offline, before the replicas start | On the event loop, as before: a crash needs the offline path anyway, and an interrupted change left the survivor different from returning replicas |
| Uncommitted splits and membership changes | The whole log is applied | Stopping before them, as before: writes after them can be acknowledged. A new partition ID makes any outcome of them harmless |
| The other replicas' records | Retained spans until repair has ended | Deleting them leaves one copy. Quarantining them at once copies whole partitions while the cluster is paused |
| Voters of a rebuilt partition | The source alone | Every replica with the same last entry would take writes at once. But an equal term and index do not prove equal logs in data of feature level 1, where forks reuse terms |
| An abandoned interval | A route without members | An empty replica with a flag gives a clearer error, but every read path would have to check that flag |
| The rebuilt replica's fence | Complete at the lineage sequence of its seal | No fence while it has no log: a disk that was copied before the plan was applied would then serve after a restore |
| The recovery epoch with a quorum present | Unchanged | Raising it fails every running job, although their history heads show exactly whether writes were lost |

## Why the source has every write that a present node holds

Within a partition, Raft's election rule gives that, except for [five voters without a quorum](five-replicas.md#the-recovery-plan). The right side of a split starts with everything that its parent acknowledged for it, and the parent acknowledges nothing for it afterwards.
Take the first committed entry that the source lacks. A quorum of one of the source's last two configurations acknowledged it. If the present replicas are a quorum in every configuration
of the source's unapplied log, one of them has that entry, and a later log than the source, which is a contradiction. So `present` loses nothing, unless a replica has forgotten an entry.

## The model

The prototype's model had its own copy of the rules, no joint configurations and no retained spans. The search now calls the real planner, and has both. Each situation is planned once:

| Scenario | States | Plans |
| --- | --- | --- |
| Two writes, two elections | 19,180 | 21,508 |
| A split, two writes, one election | 254,870 | 162,854 |
| A move, one write, one election | 687,134 | 997,436 |
| A split and a move, one write | 1,252,993 | 1,442,076 |
| A restored disk, a split, one write, one election | 274,306 | 33,884 |
| A restored disk and a move (`-deep`) | 19,883,487 | 2,883,204 |

The two other `-deep` scenarios have not been run to their end. The search and the scripts each caught all four hand-made mutations of the planner: ignoring the start bound,
preferring the higher epoch, counting nodes in place of replicas, and not tying the sides of a split together.

`BenchmarkPlan` plans 100,000 partitions on 1,000 nodes in about 0.9 s of CPU time, most of it in decoding and finding bounds. Skipping the descriptors that the directory already has changed little, and was reverted.

## What was wrong

- **Keeping a partition only if all overlapping replicas have equal bounds,** the prototype's rule. A follower is up to 0.15 s behind, so a split just before the seal would have cut a healthy partition down to one replica.
  The planner now judges each side, and ties them together only if one must be rebuilt.
- **A learner beside a restored voter counted as `present`.** The learner had applied entries that neither present voter had, which proves a rollback. A converted test of a lost move found that.
- **A disk with a damaged log end never served after its recovery.** The log kept that evidence until its next write, so the restart that activates a plan counted as a second restore.
- **Two rebuilt sides overwrote each other's quarantined copy,** because both were named after the replaced replica and the same millisecond.
- **A replica that differed from the others was left as unowned records,** so the repair's snapshot replaced them without a quarantined copy. It is now a retained span with `is_different`.
- **A voter that lacked its replica of a replaced partition stayed unready,** waiting for a group that no longer exists.
- Two defects that were planted in the model are none. Counting only the old voters of a joint configuration is safe, since the entry that ends it needs them too. So is counting a retained span towards the quorum of its own
  former partition with three voters, since the split that it missed was committed by the other two. The planner does neither.
