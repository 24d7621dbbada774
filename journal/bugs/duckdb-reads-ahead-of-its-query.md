# DuckDB's `LIMIT` aborted Python, and a slow query buffered the whole scan

**Found by** an independent test. 16 of 20 programs with a `LIMIT` ended with SIGABRT, and a slow query of 381 MiB held 379 MiB.

**Cause.** DuckDB reads a stream through pyarrow's scanner. Its threads read ahead without backpressure, outlive the query, and entered Python while the interpreter ended.

**Fix.** At exit, each exported scan is closed, and the interpreter waits up to 2 s until its reader has dropped it. Another thread than the one that opened the stream
waits while pyarrow's memory has grown by over 64 MiB. The same query now holds 67 MiB.

A fixed limit would deadlock a consumer that collects every batch, as a test with one did. So the limit doubles after 2 s in which nothing is freed.

**Tests.** `test_program_exits_normally_after_a_query_with_a_limit`, `test_slow_consumer_holds_few_batches_and_a_collecting_one_gets_all`.

**Cost.** A consumer that collects on another thread waits 2 s for each doubling. One that pauses for long still buffers. A program that keeps an unfinished reader exits 2 s later.
