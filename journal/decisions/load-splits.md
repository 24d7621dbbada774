# Splits by load that end

## The problem

700 writes a second to `{events}/1`, `/2` and so on split a partition of 280 KB every 10 s. The median of the samples divided the past load evenly,
but all later writes went to one side, which was then hot in turn. Partitions never merge, so each needless split is permanent.

## Options

| Rule | Result |
| --- | --- |
| A minimum size alone | Bounds the partition count by the data, but sequential keys still get 32 times the partitions that their size needs |
| The previous window's median must divide the next window too | By reasoning: a queue's producer and consumer pass it, and split once for each lag |
| Both outer quartiles of the previous window must stay busy | Built. A producer and a consumer passed by sampling error in 1 of 100 windows. With few consumers they would always pass |
| A delay that doubles with each split | Not built: followers see no reads, so the history is lost with each leadership transfer |
| **The samples of two windows must interleave** | Kept. The same load gives about 16 overlaps in 32 samples, and each sequential stream gives 1. The threshold is 8 |

A wide window that slides slowly also interleaves, so the minimum size stays as the bound on any workload: a sixteenth of `split-size`.
The cost is that a tiny hot partition is no longer spread. Lowering `split-size` lowers that minimum.
