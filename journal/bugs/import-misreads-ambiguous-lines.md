# An import added, changed or dropped rows

- **Found by:** an independent test of the jobs, after [a report on CockroachDB](https://github.com/cockroachdb/cockroach/pull/39809). It exited 0 on a repeated header, a short row, a `(2 rows)` footer, a tab-separated cell that starts with a quote, and Spark's backslashes.
- **Cause:** each is valid CSV under some reading, and the reader chose one silently.
- **Fix:** a line with two plausible readings is refused, with the flag that loads it. A footer is skipped if its count is right. See [the design](../decisions/ambiguous-input.md).
- **Test:** `TestAmbiguousLinesAreRefusedWithTheFlagThatLoadsThem`, `TestEachQuotingIsReadExactlyOrRefused`.
