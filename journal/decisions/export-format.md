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

## Measurements: jobs

[Measured commits](benchmark.md#measured-commits) gives the notation, and the default commit and hardware.

`go test ./test/jobs -run '^$' -benchtime 1x -bench NAME`, with one million records on 3 nodes, on loopback and tmpfs, with 1 to 3% stolen.
The first two tables are of `64c694e`. The rest is of development builds, unless it names a commit.

| `NAME` | Job | Thousand records/s | Comparison of medians |
| --- | --- | --- | --- |
| `ExportAgainstScanner` | Export | 7,380; 6,963; 5,759 | 118% of the bare scanner |
| | After 5% of the keys are overwritten | 4,078; 3,456; 2,904 | 96% of the scanner on such data, and 59% of it on fresh data |
| | As JSON Lines | 2,743; 2,638; 2,064 | |
| `CopyOverDelay` | First copy, over a round trip of 80 ms | 261; 227; 267 | 57% of the local rate |
| | Repeated copy | 484; 479; 442 | 48% of the local rate |

`AgainstPostgreSQL` times whole commands, on the disk, with 1.3% stolen. `test/peers/compare-backup.sh` runs it.

| Job | Telwick, thousand records/s | PostgreSQL | Ratio of medians |
| --- | --- | --- | --- |
| Export, against `pg_dump` with LZ4 | 2,485; 2,004; 2,928 | 930; 1,140; 1,249 | 2.2 |
| After 5% of Telwick's keys are overwritten | 1,950; 1,500; 1,701 | | 1.5 |
| Restore, against `pg_restore` | 267; 262; 244 | 82; 137; 189 | **1.9**, below the target of 2 |

`SegmentedExport` runs 8 segments with `--max-rate`, under 0.27 uniform writes a key during a pass of 20 s. On 4 AMD EPYC cores of a busy machine, the whole
export took 20.5, 20.5 and 20.7 s, and stored 1.01, 1.00 and 1.00 times the data. The targets are 1.6 times the pass and 1.35 times the data.
There, an export of a cut cost three nodes 0.8 to 1.0 times the CPU of an export of release 0.3.0, [idle and under writes](exports-as-cuts.md#server-cpu).

**Against release 0.3.0**, `12ef70d6` alternated with it on a guest with 32 AMD EPYC vCPUs and 0.4 to 2.5% stolen. Each run loaded 1.5 million records into 12 partitions on 3 nodes, on tmpfs,
and timed whole commands in the order of the rows. CPU is that of all servers, and the target for an export is at most 1.2 times. The driver is not among the benchmarks.

| Seconds | 0.3.0 | `12ef70d6` | Ratio of medians |
| --- | --- | --- | --- |
| Export of the idle cluster, median of 5: CPU | 1.47; 1.64; 2.08 | 1.37; 0.91; 0.84 | 0.56 |
| Its elapsed time | 0.57; 0.50; 0.67 | 0.67; 0.59; 0.57 | 1.04 |
| 6 s of 2,000 uniform overwrites/s: CPU | 3.45; 2.93; 3.56 | 3.41; 3.44; 2.94 | 0.99 |
| The same with an export at `--max-rate 300000` | 5.18; 5.27; 5.40 | 4.13; 4.38; 3.96 | 0.78 |
| The same with 4 unpaced exports in turn | 11.8; 12.5; 12.6 | 8.1; 8.9; 8.0 | 0.65 |
| Import into an empty cluster, median (maximum) of 3: elapsed time | 3.3 (3.5); 3.3 (3.4); 3.7 (3.7) | 3.1 (3.2); 4.6 (**6.3**); 3.1 (3.1) | 0.93 |
| Its CPU | 20.3; 21.9; 21.4 | 19.0; 24.2; 18.8 | 0.89 |

`Increment` gives the cost of an increment on a full export, as a share of another full export's. It ran on that machine with `-records 500000 -rounds 7`. A range covers the
medians of 3 runs. The target for server CPU and for time is 115%.

| Keys written | Deletes among those writes | Stored bytes | Wire bytes | Server CPU | Client CPU | Time |
| --- | --- | --- | --- | --- | --- | --- |
| None | | Under 0.1% | Under 0.1% | 8 to 9% | 14 to 15% | 26 to 27% |
| 1% | 10% | 1.1% | 3.1% | 10 to 13% | 51 to 57% | 52 to 61% |
| 10% | 10% | 10% | 12% | 62 to 68% | 66 to 69% | 68 to 73% |
| 30% | 10% | 31% | 30% | 76 to 84% | 81 to 84% | 75 to 78% |
| 60% | 10% | 100% | 100% | 107 to 110% | 137 to 140% | 110, 110 and **118%** |
| 100% | None | 100% | 100% | 103 to 107% | 100 to 105% | 101 to 103% |
| 100% | 10% | 100% | 100% | 105 to 109% | 136 to 144% | 108, 114 and **116%** |
| 80% | All | 0.4% | Under 0.1% | 44 to 56% | 97 to 100% | 99 to 104% |

The client reads the keys of the base to count those that are gone, so its time misses the target where cores are scarce or the chain is long. With the nodes and the client on 4 cores
of a busy machine, one run took 128% at 60%. With `-chain-length 7` there, it took 199% at 30%, and 137% at 60%.

`ExportRequests` counts one process's requests to a bucket, at its share of 4 billion records in 4 hours and 300 segments. The totals are calculated.

| Phase | Writes/s | Reads/s | Writes/s of 300 segments; one S3 prefix takes 3,500 |
| --- | --- | --- | --- |
| Pass | 4.1, and heartbeats | 2.0 | 1,470 |
| Pass, with versioning | 3.6, and heartbeats | 2.5 | 1,320 |
| Waiting | 0.8, all heartbeats | 1.2 | 240 |

`Encryption -rounds 7` alternates whole commands on a plain and an encrypted export of 302 MB. It ran on 8 of 32 AMD EPYC cores at a load average of 120 from other work,
so its CPU times are more reliable than its elapsed ones. Each figure is the median and the range, in ms. One classic recipient adds 200 bytes and 0.024% to a data file.

| Command | CPU, plain | CPU, encrypted | Elapsed, plain | Elapsed, encrypted |
| --- | --- | --- | --- | --- |
| `export` | 1,131 (973 to 1,547) | 1,424 (1,283 to 1,837) | 1,115 (918 to 1,470) | 1,244 (1,089 to 1,778) |
| `verify` | 1,051 (917 to 1,075) | 1,892 (1,644 to 2,509) | 610 (540 to 669) | 1,382 (1,182 to 1,787) |
| `import --key` | 77 (54 to 86) | 136 (91 to 144) | 93 (54 to 128) | 146 (111 to 163) |

`EncryptedDay -records 200000`, under that load, restores one key from 17,280 rounds in 0.92, 1.01 and 0.83 s, and from their encrypted copy, which is 2.3% larger, in 0.91, 0.83 and 0.76 s.

`Follow` copies 1,500 writes/s over a round trip of 80 ms, and then cuts over. These are three runs at `6341d2b`, with loaded values of 100 B.

| Measure | Result |
| --- | --- |
| Median lag; greatest lag | 0.49 s; 0.58 s |
| Write pause of the cut-over | 0.95 s |
| Write p99 without the copy | 6.7; 6.8; 6.8 ms |
| Write p99 with it | 7.2; 7.9; 7.5 ms |
