# A missed split kept the right side down while the left had no quorum

**Found by** an independent test of histories under faults, on real processes.

**How it showed.** Node B was down while a partition on B, X and Y split. The right side moved from Y to C. With X and Y down, B and C did not serve it.

**Cause.** B's replica still had the whole span, so B refused the right side's snapshot. Only a peer of the left side could shrink that span.

**Fix.** A replica that has refused such snapshots for 1 s without a leader reads its unapplied entries.

1. If one is a split whose right partition ID exists, it is committed, since each proposal draws a new ID. The replica applies it.
2. If none can be an effective split, and the replica reaches no quorum, it is *unloaded*: its whole span becomes a retained span, and its log stays. Each side then arrives by a snapshot.

## Why unloading is safe

| Concern | Argument |
| --- | --- |
| Copies of the left side | B's log lacks the split, so a quorum without B holds it, and every committed entry before it. Two of three voters are never unloaded at once, since the later split would have had no quorum |
| The left side's return | The snapshot must follow an entry of the right side. A quorum without B thus had that side, and the shared log stores a split's commit index before the right side's entries. Any quorum of the left side has a member that can send B a snapshot from after the split, also from behind its fence |
| Votes, terms and evidence | They are in the log, which the next replica opens, as after any snapshot. No uncommitted entry is marked as committed. If the log is dropped, as by a return to 195fd36, the replica inherits no fence and waits for every voter |
| The right side's fence | It is inherited through a vacated span, as after a removal |
| Unapplied entries for the right side, and the later split | No replica applies them. A snapshot from before the split overlaps the right side and is refused, and a later one follows them. One that is older than the retained records is refused too |
| `partition recover` and `salvage` | They use every entry of a replica's log, so the unapplied writes are added to the retained records, which no request reads. The loss time precedes them. `salvage` does not replay that log over the right side |
| A crash | The vacated span is saved first, which alone is harmless. One atomic change then turns the replica into a retained span. The unapplied writes follow, so no replica ever has them applied |
| An old disk | It may have forgotten the split, and a forced loss continues from its replica. A replica without evidence of an intact disk is not unloaded |

| Other option | Outcome |
| --- | --- |
| Fetch the missing entries | Only the nodes that are down have them |
| Shrink the span, and apply entries only within it | A condition on a key of the right side enters the deduplication table, so replicas would diverge |
| Refuse moves while a voter is down | Stops a decommission or the relief of a full disk during any outage |

**Tests.** Those in `internal/replication/node/missed_split_test.go`, and `TestLogOfAnUnloadedReplicaIsNotReplayed`.

**Cost.** The left side needs a snapshot where the log might have sufficed.

**Not covered.** A crash between the two flushes of an unloading leaves the unapplied writes out of the retained records. That matters only if both other disks are then lost, and the printed loss time precedes them.
A node that has rebooted unloads nothing without `--trust-disk`. If both other disks are restored to before the split after an unloading, the left side stays unavailable (by reading).

**Simulation.** 300 fresh seeds passed. In 300 more, a build that acts at once, whatever leader or quorum the replica has, unloaded 303 replicas and committed 17 splits.
One of those seeds failed, in the recovery of the system partition, and had taken neither step.
