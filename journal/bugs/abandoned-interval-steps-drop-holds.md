# The steps after an abandoned interval dropped every legal hold

**Found by** a tester who read the guide. Its steps moved the records to a new cluster by `scan` and `import`, so none was held there.

**Cause.** A scan has no holds. Nor could an operator list them: `hold list`, `export` and `copy` read the whole order, and stop at the abandoned interval.

**Fix.** `hold list` takes `--token` and `--end`, as `scan` does. The guide carries the holds of each interval after the records, and ends with an audit.

**Test.** `TestHoldListReadsOnlyTheSelectedInterval`.

**Cost.** None.
