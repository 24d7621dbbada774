# Two suspected losses of `copy`

**Found by** a review of the journal and the manual.

**Swapped clusters of similar content** overwrote newer values under default flags, because versions of two clusters do not compare. The [destination lock](../decisions/destination-lock.md) had already
removed that: a destination with records that no finished copy from this source wrote needs `--overwrite`. `TestEverySegmentRefusesADestinationThatOthersHaveWritten` now swaps two equal clusters.

**A mass deletion in the source of `copy --follow`** reaches the destination without a limit. That is no bug: those deletions are acknowledged writes, which a cut-over must carry.
A following copy is no backup, and the runbook for an accidental deletion stops it first.
