# An audit read only some of its holds

- **Found by:** an independent test of the jobs. After `sort -u` had moved the header down, 1 of 3 holds was read, and a deleted key passed. An unbalanced quotation mark also hid holds.
- **Cause:** lines above the header were skipped as titles, and a quoted cell could span the following rows.
- **Fix:** both are refused, with the flag that chooses a reading: `--header-line` or `--quoting`. See [the design](../decisions/ambiguous-input.md).
- **Test:** `TestAuditReadsEveryHoldOrRefusesTheFile`, `TestEveryOrderOfTheLinesGivesAllHoldsOrARefusal`.
