# A second loop over an Arrow scan got no records

**Found by** an independent test with DuckDB 1.5. A second `for` ended normally without a batch, and a window query failed with a message that blamed its caller.

**Cause.** `BatchScan.__iter__` checked nothing. DuckDB rewrites such a window into a join, and opens the stream twice.

**Fix.** `__iter__` raises once the scan has ended. The message and the guide name the queries that read twice.

**The window query still fails.** A trace showed that DuckDB opens the second stream only after the first has ended, so it cannot be told from a single read in time.

| Option | Why not |
| --- | --- |
| Scan again | The two sides of the join would see different states of the live records, which is a wrong answer |
| Keep every batch on disk | Each query would write its whole scan to the temporary directory |
| Keep the batches of a small scan | The query would work in development, and fail in production |

**Tests.** `test_second_loop_fails`; `test_window_query_reads_a_scan` is an expected failure.

**Cost.** A loop that calls `islice(scan, n)` must stop at the first short result.
