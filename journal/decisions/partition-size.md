# The size of a partition

## Problem

At a fixed 256 MiB, a node with 20 million records held 138 replicas, and 11% of its writes took over 10 ms. With 19 replicas it was 1.6%.
Partitions never merge, so a rule must not overshoot at any moment of a load, and `import` fills the order from one end.

## Options

The counts are replicas a node, after a load in position order into the 18 replicas of `cluster init`.

| Option | 20 GB a node | 100 GB | Outcome |
| --- | --- | --- | --- |
| A fixed 4 GiB | 18 | 36 | A cluster that grows from 3 to 30 nodes with 20 GB in all has under 2 replicas a node |
| 1/16 of the node's data, at least 256 MiB (calculated) | About 80 | About 135 | The early pieces stay small. A new node with one replica would cut it into 16 |
| The controller publishes the cluster's mean | The same | The same | Mends only the new node, and splits would depend on the controller |
| **A limit on the share of the hashes, and 1/8 of the node's data from 2 GiB on** | 18 | 32 to 37 | Chosen |

The share of the hashes predicts a partition's final share of the data, whatever has been loaded so far, and needs only the node count.
It splits at the midpoint: beside a growing tag, a split at the median leaves one side as wide as before, and would shed small pieces without end.
The limit on the size remains for tags, which have no share of the hashes. It is 16 GiB until every replica has an estimate, since a
restarted node would otherwise take its first large replica for an outlier.

The chosen row comes from the model in `splitpolicy/limits_test.go`, with 50 steps. On 3 and 600 nodes, with 2 to 300 GB a node,
from one partition or the default, and in either order, it gave 16 to 48.
