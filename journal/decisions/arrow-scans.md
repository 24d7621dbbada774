# Scans as Arrow streams

## Problem

One Python process read 71,000 records/s over HTTP, and each cost a node 4.6 µs against the Go client's 0.29. Most jobs are not written in Go.

## Where the records are decoded

These figures are of prototypes, on loopback with four CPUs for the job.

| Option | Thousand records/s | Server µs a record | Verdict |
| --- | --- | --- | --- |
| The Python client | 71 | 4.6 | |
| gRPC from Go; with gzip | 658; 159 | 2.6; 6.3 | The node still decodes and encodes |
| A [local gateway](local-gateway.md) | Python's own 71 | The Go client's | Built, for the other calls and languages |
| Fields extracted by the node | | 0.82 to 1.85 | Rejected: it costs more than sending the whole page |
| A Go process that pipes columns to Python | 848 | 0.35 | Chosen |

A first implementation on Arrow's library, which is not in the history, reached only 439 to 585 thousand. This one reads in parallel by default, builds a batch in the handler of each page,
reuses the column buffers without clearing them, and writes them to the pipe without a copy. Python reads into pyarrow's memory pool. It reached 1.3 to 1.6 million at once, so the gain of each was not measured.

## A stream that ends early

An Arrow stream's end marker is optional. Streams were truncated at every byte around a message boundary, and at every multiple of 512:

| Reader | Returns a short result without an error |
| --- | --- |
| pyarrow 25, and through it DuckDB 1.5, pandas 3.0 and Polars | At the boundary |
| Polars 1.44, `read_ipc_stream` | At the boundary, and up to 3 bytes after it |
| The same with `columns` | Also anywhere in a body after the last selected column |

A process that waits for its next page has just finished a message, so a plain writer is at a boundary most of the time. The options:

| Option | Verdict |
| --- | --- |
| An exit code, or a last row that marks the end | A shell pipe drops the first, and no query checks the second |
| Arrow's file format, which has a footer | It cannot be read from a pipe |
| Write the next message's first bytes early | A full disk or a signal can still cut a write at a block boundary, which is a message boundary once in 512 batches |
| **Write only multiples of 512 bytes, and pad metadata so that no part of a message starts at one** | Chosen. One invariant covers a waiting writer, a full pipe and a full disk |

The cost is that a batch's last bytes wait for the next batch. A handled failure completes the last batch and starts a message that it truncates, so a printed token is exact.
A transport that cuts at an arbitrary byte can still hit a boundary, at about one in a million cuts for batches of a megabyte.

No layout helps Polars with `columns`: every column would need bytes at the very end of each body. Both cases are in the known issues, after these further prototypes:

| Against | Prototype | Result |
| --- | --- | --- |
| Polars with `columns` | Declare each buffer to reach the end of its body | It reads only the bytes that it needs, and returns the rows |
| | LZ4 compression; the format before 0.15 | The same |
| A cut at a boundary | A dictionary that only the last message supplies | pyarrow refuses the whole stream too. It also accepts a schema alone, and every stream starts with one, so each has a prefix that passes for complete |

## Checkpoints

Only the reader knows what it has processed, since the pipe and the process hold several batches. So a checkpoint file that the executable writes would skip records.
A whole checkpoint in each batch would add about 35 bytes for each partition. The first batch has it once, each later one has its interval, and the reader joins
intervals by comparing tokens for equality. The checkpoint is not in the schema's metadata, which would be copied into every Parquet file.

A scan can be handed to DuckDB only once. A second query would get the remaining batches, usually none, so it fails instead.

## Fields

Types are declared, because inferred ones would differ between segments. A field of another type fails the scan, since a null would silently change a sum.

| Extraction of 3 fields from a photo record, on a busy Xeon | µs |
| --- | --- |
| `encoding/json` | 8.5 to 9.9 |
| `jsontext`, member by member | 1.76 |
| **One validating pass, with strings skipped 8 bytes at a time** | 1.19 |

A prototype that stopped at the last field took 0.4 µs for early fields, but it returns fields of a truncated value, and the first of two equal names. A test compares the chosen pass with `encoding/json`.

## Cost of the library

The executable grew from 72 to 81 MB with only `arrow`, `array`, `ipc` and `memory`. An idle node maps 2.5 MiB more of it and has 0.3 MiB more heap, so the memory limit now sets aside 44 MiB for it instead of 40.

## Measurements: Python client

[Measured commits](benchmark.md#measured-commits) gives the notation, and the default commit and hardware.

`test/peers/compare-python.sh DIRECTORY 1500000` reads photo records in one process, with four AMD EPYC vCPUs, on loopback. These are ranges of three alternating runs.

| Reader | Thousand records/s | Server µs a record, with idle CPU |
| --- | --- | --- |
| `scan --workers 8` (Go) | 832–1,083 | 0.48–0.57 |
| `scan_batches` | **1,303–1,572** | 0.39–0.46 |
| With three `fields` | 1,286–1,446 | 0.33–0.37 |
| Converted to tuples | 282–372 | 0.55–0.65 |
| `Client` | 85–99 | 4.3–4.7 |
| Through a local gateway | 72–98 | 1.1–1.6 |
| Valkey 9.1, redis-py | 182–416 | 1.7–3.3 |
| PostgreSQL 18, psycopg | 171–538 | 1.8–2.9 |

In `night` at `38c0dd9e`, jobs with local gateways took 1.04†; 0.85†; 1.16 times the Go client's server CPU for a record, against a target of at most 1.3.
**Missed target:** their worst node's write p99 was 39.7†; **11.7**; 8.6 ms, and the Go client's 15.2†; 10.0†; 7.9. [The journal](local-gateway.md#measurements) has the command.

`python/benchmarks/measure.py ENDPOINTS COUNT` against `telwick dev` as of `f688400`, with 200-byte values and Python 3.11, on 32 cores at a load average of 50 to 85 from other work.
Thousands of records/s, as the median of 3 runs. One thread made 550 to 650 gets a second, and 110 to 360 puts.

| Records | Batches | Scan | Scan without compression | Scan in 4 processes |
| --- | --- | --- | --- | --- |
| 1,000 | 66 | 14 | 15 | 22 |
| 500,000 | 47 | 170 | 208 | 405 |

Under the same conditions, `import --key-field` of a million JSON rows (183 MB) takes 7.1 s, 8.9 s from gzip and 8.0 s from zstd, in under 120 MiB.
These are medians of 3 alternating runs of 5.7 to 13.3 s.
