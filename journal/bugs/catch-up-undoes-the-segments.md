# One process ran the whole catch-up of a segmented export

- **Found by:** an independent test of the jobs. With 8 segments and `--max-rate`, the pass took 23 s and the export 150 s, with 1.78 times the bytes.
- **Cause:** the last process read the changes of the whole order, at an eighth of the rate.
- **Fix:** after a barrier, each process catches up its own interval. The rate is divided among those that are present. See [the design](../decisions/shared-catch-up.md).
- **Test:** `TestEverySegmentCatchesUpItsOwnIntervalAfterTheLastPass`, `TestLastOfSequentialSegmentsCatchesUpAtTheWholeRate`.
