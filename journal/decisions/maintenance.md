# The maintenance of a zone

## Problem

A rolling restart of 600 nodes takes about an hour one at a time, and two days with reboots (estimates). By zone it takes three steps, but the operator had to raise `dead-after` by hand.
That stops repair in every zone, and nothing restores it.

## Decisions

| Question | Decision | Reason |
| --- | --- | --- |
| Where is it stored? | In the directory, like a setting | Every node needs it for `auto-recover-after`, also while the system partition has no quorum |
| Who ends it? | The controller deletes it at its end. For `auto-recover-after`, each node also reads its own clock | The status then needs no clock, and a cluster without a controller still recovers |
| Who transfers the leaderships? | The planner, also with the balancer off | A stopping node chooses at random, and with five voters can choose its own zone, which is stopping too |
| Do replicas move meanwhile? | Only in repairs of other zones, drains and declared losses | A move that starts just before the zone stops has no spare voter |
| A second `start` for the same zone | Sets the end anew | A command whose reply was lost must be repeatable, and an operator needs a way to extend it |
| Does `start` check that the zone can stop? | No, `node ok-to-stop --zone` does | The answer changes with time, and a cluster of two zones may restart one zone's nodes in turn |

`TestZonesRestartInTurnWithoutAFailedCallOrAMove` reboots each zone of nine nodes for ten times `dead-after`, beside calls with a timeout of 0.5 s.
In the planner's model of 600 nodes, the three steps and the return take about 8,400 transfers, and end at 1.2 active followers a leader, as before.
