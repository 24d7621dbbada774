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
encoded again with MinLZ, which keeps superseded bytes out of the export. Files are checksummed with XXH3-128.

## Against the scanner, with zstd block files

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

## Against PostgreSQL, before bulk loads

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

## Overwritten blocks, again

MinLZ 1.3 adds levels with Huffman coding. Photo values in blocks of 64, one core, three runs, µs a record:

| | Ratio | Encode | Decode |
| --- | --- | --- | --- |
| zstd level 1, in C; decoded in Go | 3.22 | 2.9–3.4 | 1.0–1.1 |
| MinLZ, fastest | 2.11 | 1.4–1.8 | 0.5 |
| MinLZ, super-fast | 1.97 | 1.2–1.3 | 0.5 |
| **MinLZ, super-fast with Huffman coding** | 3.02 | 1.6–1.8 | 0.45 |

Exports use the last, and so do block files now. That more than doubled the scanner's rate, and so
lowered the export's share of it. `BenchmarkExportAgainstScanner`: 1,000,000 records; three nodes and
the client share five cores; tmpfs. Thousands of records a second, median and range of six runs (nine
in the last row). The first three variants alternated twice.

| After uniform overwrites of 5% | Scanner | Native export | Share | Bytes a record |
| --- | --- | --- | --- | --- |
| No compression, as a bound | 4,582 (3,984–5,337) | 1,932 (1,746–2,158) | 42% | 953 |
| MinLZ, fastest | 3,869 (3,408–3,923) | 1,152 (1,110–1,210) | 30% | 518 |
| With Huffman coding | 3,886 (3,212–4,256) | 1,105 (1,051–1,327) | 28% | 398 |
| And a small block no longer suspends compression (kept) | 3,839 (3,312–4,245) | 1,101 (976–1,347) | 29% | 345 |

On the idle cluster the export ran at 3,610 (3,440–4,234) against 4,851 (4,295–5,010), or 74%, in three runs.

**The target of 70% is missed in this state, and no encoder can meet it on shared cores.** The scanner and
the nodes together spend about 1.2 µs a record, which leaves 0.5 µs. Writing the file takes most of that,
and even an export that compresses nothing reaches 42%. What was gained is a third fewer bytes at the
same speed, which is what counts once a disk or a link is the limit.

| Other option | Verdict |
| --- | --- |
| Keep the block, and add a list of its dead records | Deleted bytes would reach the backup. Not built |
| Drop dead records from the compressed form, reusing its matches | Needs a private MinLZ parser and Huffman coder. Match finding is only 60% of the encoder. Not built |
| Have the node rewrite a segment before an export reads it | The same encoding, on the node's scarcer cores. Not built |
| Pages of 4 MiB | Saved 0.2 to 0.3 µs a record on the nodes, and nothing beyond noise in the rate, for three times the buffers. Removed |

## Against PostgreSQL, now

`test/peers/compare-backup.sh`: 1,000,000 records; each system shares five cores with its tool; tmpfs.
Thousands of records a second, three alternating runs. An export has 345 bytes a record.

| | Runs | Bytes a record | Telwick's ratio, idle; overwritten |
| --- | --- | --- | --- |
| Export, idle | 2,653; 3,211; 2,971 | | |
| Export, after overwrites of 5% | 877; 994; 1,054 | | |
| `pg_dump -Fd`, gzip (its default) | 122; 147; 151 | 294 | 20; 6.8 |
| `pg_dump -Fd -Z zstd:1` | 632; 745; 728 | 282 | 4.1; 1.4 |
| `pg_dump -Fd -Z lz4` | 781; 869; 816 | 460 | 3.6; 1.2 |
| Import | 346; 368; 401 | | |
| `pg_restore` | 195; 227; 264 | | 1.6 |

The import tool spends about 2 µs of the 14 µs that five cores give each record, so its reading is not the limit.
