# Large overwrites beside scans exceed `--memory` (reduced, still open)

**Found by** an independent test of the gateways. With `--memory 256MiB`, 40 writers that overwrote 1 MiB values, 4 of 15 MiB batches, 20 readers and 20 scanners took one node to 340 to 390 MiB.

**Cause.** A read of recent writes holds one block of each Pebble table at its position, and a block contains a whole value. The cache cannot evict these blocks, and nothing counted them.
At a peak of 364 MiB, 175 table iterators on 21 sublevels held 155 MiB of blocks, and open views kept 44 MiB of flushed memtables.

**Partial fix.** The store estimates from its tables what one read can pin. A page or a get takes that share of the node's slots for pages or gets, so at worst it runs alone.
Tables whose mean row is under 32 KiB do not count.

| Worst node's peak on a busy host, MiB; 2 to 200 keys | Runs |
| --- | --- |
| Before, with cgo | 257, 283, 364 |
| After, with cgo | 232, 236, 246, 281 |
| After, without cgo | 227, 246, 258, 265 |

**Still open.** One read still pins up to about 25 MiB. A page, a rewrite and a size estimate can run together, and only the page is admitted by its memory.

**Attempts.** Two page slots gave 291 to 350 MiB. These were rejected without a run:

- Admitting rewrites and estimates by the same slots would stop pages for seconds.
- A tombstone before each large row would park iterators in a small block, but not at a key that every table has.
- Pebble's blob files would remove the cause. They change the format, and erasure, salvage and the table list know only tables.

**Tests.** `TestPinnedSizeCountsALargeValueOfEachTable`, `TestPageThatCanPinAllReadMemoryWaitsForOtherPages`, `TestGetTakesSlotsForTheLargeValuesThatItCanPin`.
The expected failure is `TestOneReadFitsTheMemoryOfTheSmallestNode`.

**Cost.** While recent writes are mostly large, a small node serves one page and one get at a time. In one pair of runs, scans got 42% fewer pages, and gets fell by 12%.
