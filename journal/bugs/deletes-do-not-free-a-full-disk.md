# Deletes did not free a full disk

**Found by** an independent test of disk faults, on 400 MiB disks.

| How it showed | Cause | Fix |
| --- | --- | --- |
| Deleting 170 values of 1 MiB among 100,000 of 1 KB freed nothing, and all puts stayed refused | A deletion counted as the file's mean record, an overwrite as its new size, and after a restart either as a few bytes. No rewrite became due | While space is low, maintenance measures the hidden bytes of each changed segment from keys and sizes |
| With 5% free, every rewrite failed, beside 28 MiB of unused ballast | Block files left 1/16 of the disk, even those that replace a larger file | A rewrite leaves 1/64, which holds one flush. If it frees space, the ballast counts as free |
| Seen while reading: two rewrites that did not fit took turns for ever | A failed rewrite has the highest priority | While space is low, rewrites that have failed go last |

**Rejected:** rewriting every segment with a deletion, because a few deletes a second would then rewrite the store without
pause; and no limit for rewrites, because one that cannot fit would keep the disk at its last MiB and fail the flushes.

**Tests:** `TestRemovalOfLargeValuesAmongSmallOnesFreesAFullDisk`, `TestDeletionsFreeANearlyFullDisk`, `TestRewritesThatDoNotFitDoNotStarveTheOthers`.

**Cost:** below two reserves, a node reads the keys of up to a million records a second.
