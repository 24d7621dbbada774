# The native export format, and the speed of export and restore

## Problem

Native export should reach 70% of the bare scanner's rate. The scanner spends about 1 µs of client CPU
on a record, so any encoding that touches every byte misses that target.

## Codecs and checksums

One core, photo records in blocks of 64, best of three runs on a shared AMD EPYC guest:

| | Ratio | µs a record |
| --- | --- | --- |
| zstd, fastest level | 3.19 | 6.4 |
| S2 | 2.05 | 1.9 |
| MinLZ, fastest level | 2.08 | 2.0 |
| MinLZ, super-fast level | 1.92 | 1.5 |
| Huffman alone | 1.53 | 2.5 |
| SHA-256 of the raw bytes | | 0.95 |
| XXH3-128 of the raw bytes | | 0.12 |

No codec fits, so an export stores the nodes' own blocks. A block is *clean* if all of its records are
current and consecutive in the page; it is written as it arrived. The records of any other block are
encoded again with MinLZ, which keeps superseded bytes out of the export. The super-fast level needs a
newer MinLZ than Pebble's, and would not reach the target either. Files are checksummed with XXH3-128.

## Against the scanner

`BenchmarkExportAgainstScanner`: 1,000,000 records; three nodes and the client share four cores; data
and output on tmpfs. Thousands of records a second, median and range of three or five alternating runs.

| State of the cluster | Scanner | Native export | Share | Bytes a record |
| --- | --- | --- | --- | --- |
| Idle; clean blocks decoded, then passed through | 1,647 (1,535–1,674) | 1,063 (797–1,447) | 65% | 317 |
| Idle; clean blocks only checksummed (kept) | 1,658 (1,650–1,885) | 2,143 (2,099–2,399) | 129% | 317 |
| Just after uniform overwrites of 5% of the keys | 1,208 (1,067–1,358) | 608 (571–627) | 50% | 477 |

JSON Lines export ran at 580 (560–662), with 1,126 bytes a record.

The last row misses the target. With 64 records a block, 5% of the keys touch 96% of the blocks. A
nightly pass under heavy, uniform writes is in that state. On the shared virtual disk, which wrote
about 200 MB/s, an earlier version reached 65% and 46% of the scanner in the same two states.

## Against PostgreSQL

`BenchmarkAgainstPostgreSQL`: 500,000 records; three copies, twelve partitions and eight jobs on both
sides; each system shares eight cores with its tool; tmpfs. Thousands of records a second, three runs.

| | Telwick | PostgreSQL | Ratio |
| --- | --- | --- | --- |
| Export; `pg_dump -Fd -Z lz4` | 2,448 (2,284–2,553) | 834 (813–836) | 2.9 |
| The same; `pg_dump -Fd -Z zstd:1` | | 677 (547–691) | 3.6 |
| Import; `pg_restore` | 80 (80–92) | 210 (203–227) | 0.38 |

The source cluster was idle. `pg_restore` returns once one standby has the log on disk, before the
standbys have replayed it.

Restore misses its target of 2 by a factor of five. The tool uses 7 µs of CPU a record, and each of
the three replicas 27 to 30 µs, spread over the Raft log, the memtable, flushes, compactions, size
estimates and the rewrite into blocks. Two workers were as fast as eight, so the tool is not the limit.
Reaching the target needs a path that replicates the export's blocks and installs them as block files,
with new versions, and not as single writes. `bulk-load.md` describes that path, which came later.
