# The balancer

## Problem

Bytes, leaders and scan load must even out, and zones must stay separate, while no node shares partitions
with more than about 32 others. The peer bound is the hard part: it forbids most moves, so a planner that
searches for a legal one does little else.

## What I tried

The model in `internal/controller/planner` has 50,000 partitions of 128 to 256 MiB.

| Planner | Growth from 1,000 to 1,500 nodes | Loss of a zone |
| --- | --- | --- |
| Search each node's partitions | Longest plan 1.5 s | Not finished after 150 s: each node at its peer limit searched the whole cluster in vain |
| Search each node's copysets, about 10 however many partitions it has; stop after 64 failed searches; skip a copyset whose best target is busy | 0.5 to 0.6 s, with 12 models running at once | 60 rounds, at most 0.6 s each |

I expected peer counts to creep up as nodes are replaced, and planned a pass that removes the lightest edge.
It was not needed. Preferring the move with the fewest new peers moves whole copysets, and during 100
replacements in a cluster of 90 nodes, the maximum stayed between 19 and 32. Fixed copysets were the other
option; they cannot take one new node without being computed again.

Three faults appeared only on real processes or small clusters:

- **Overshoot.** Growing from 3 to 5 nodes drained one node below the tolerance, because moves off it added
  no peers, and then refilled it. The first pass now keeps both nodes inside the tolerance.
- **A size of 0.** A replica that had just received a snapshot and become leader reported 0 bytes for a second.
  The total seemed to drop by 10%, which paused the balancer for 5 s after each wave of moves. A size is now
  reported only once it is estimated.
- **Two hot partitions on one node**, offset by giving it fewer cold ones. Hot partitions are now spread first.

Scan load is balanced through leaders, since clients read from the leader, and mostly by size: a nightly pass
reads every byte equally often, and a measured rate only shows where the jobs happen to be. A partition counts
as hot only above twice the mean rate, smoothed over a minute.

That rate at first lacked the pages of cuts, and so every export: only live replicas counted pages. A counter in each pin would credit the wrong
side after a split, and an event for each page would wake the loop, which a page of a cut otherwise avoids. So the loop gets such pages 256 at a time, and credits the replica that now owns each.

## Result

`TestLargeClusterGrowsAndLosesAZone`, with 3 zones. Each event must move about a third of the bytes.

| Event | Bytes moved | Worst node: bytes, leaders | Most peers |
| --- | --- | --- | --- |
| Growth from 667 to 1,000 nodes | 32.8% | 6.0%, 8.0% from the mean | 32 |
| Then the loss of a zone | 36.3% | 5.5%, 9.2% | 30 |

Growth made 29,500 leadership transfers, where about 16,700 would do if they waited for the last move. I kept
that, because a real rebalance takes hours, and new nodes should serve scans meanwhile.

`BenchmarkPlan` at 1,000 nodes takes 26 ms when settled, 37 ms during growth and 43 ms after the loss of a zone.
The controller waits 15 times as long as a plan took, so planning stays near 6% of a core.

## Zones of unequal size

After one of twelve nodes was destroyed, the rest of its zone stayed above the mean, and passed small partitions back and forth
as their estimates changed: 1,080 moves off overfull nodes in 30 minutes, and 54 moves of one partition. Two nodes now exchange a
replica only if their loads differ by 3% of the mean.
