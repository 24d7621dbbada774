# The repair of a lost zone

## Problem

Nine nodes with disks of 1 GiB, 70% full, lost one zone of three. No put failed until `dead-after`. Repair then filled the other disks, and every put failed until the run ended,
with 30 of 54 partitions still under-replicated. The planner took a target without room if it had no other, and a leader refuses puts while a voter's disk is full and no node has space.
On large disks this begins at about 66% (calculated), since each survivor gains half of its data.

## Room

| Option | Outcome |
| --- | --- |
| Never repair a lost zone | Rejected by reasoning. With two replicas, each further restart stops 18 partitions of a cluster of 600 nodes |
| Stop at the room that the balancer uses, 1.5 reserves | Rejected by reasoning. That leaves 0.5 GiB before puts stop, on a disk of any size |
| Repair everything or nothing, by the sum of the room | Not built. Sizes are uncompressed estimates, which can be 4 times the stored bytes, so the sum would refuse repairs that fit. It also leaves every partition exposed when most would fit |
| A second voter in a zone must leave a tenth of the disk | A prototype, in which no put failed. It checked the best target only, so it skipped others with room, and it did not cover clusters without zones |
| **The same check as a filter of the targets, also for any widespread loss** | Chosen. Each move is checked against measured free space, so an error in the sizes affects only the moves in progress |

The zone rule compares the voters in the target's zone with those in the dead node's zone. It therefore holds for any number of voters, and a cluster with one zone name is like one with none.
A draining node does not take a withheld repair, because its drain would pass the replica on unchecked. A property test found that path.
A new controller treats a node that has not reported as having no room, since an unknown capacity otherwise counts as unlimited.

The headroom does not apply to the loss of one or two nodes whose replicas stay in equally good zones. The replacement of a disk must be able to become as full as its peers.
Such a repair at first could fill its last target, for example when one of four nodes without zones was lost at over 75%, and so could a drain.
Both now stop at the balancer's room of 1.5 reserves (`TestRepairOfOneNodeFillsNoDisk`, `TestDrainFillsNoDisk`).

`TestRepairOfALostZoneNeverMakesAPutFail` runs the scenario on virtual time, with six nodes. Without the check, its puts fail with `disk_full`.

## Waiting

A zone usually returns, and then a third of all bytes moves a second time. Nodes that fail within `dead-after` of each other, at least 3 and over a tenth of the cluster, wait 6 times `dead-after`.
A factor needs no new setting, and gives 30 minutes by default. The minimum of 3 keeps the usual delay in small clusters, where one node is already over a tenth.
Only nodes that still have a voter count: a new controller restarts every clock, so nodes that died months apart would otherwise look like one failure.
The controller owns this rule, because the planner has no clock. The system partition waits too.

## Not done

The survivors also take 1.5 times their writes. No check covers that: a node reports only that it is busy, which the repair's own snapshots cause as well.
