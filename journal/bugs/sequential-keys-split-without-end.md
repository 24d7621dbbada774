# Sequential keys split a partition without end

- **Found by:** an independent test under load. 700 writes a second to `{events}/1`, `/2` and so on split off 280 KB every 10 s.
- **Cause:** a split by load had no minimum size, and did not check that both sides would stay busy.
- **Fix:** the samples of two windows must interleave, and the partition must have a sixteenth of the split size. See [the design](../decisions/load-splits.md).
- **Test:** `TestHotPartitionSplitsOnlyIfBothSidesStayBusy`, `TestLoadThatASplitWouldNotSpreadSplitsNothing`.
- **Cost:** a tiny hot partition is no longer spread.
