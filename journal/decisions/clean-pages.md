# Clean pages at full speed

## Problem

[Pages carry only live values](dead-values.md). The first way sent every touched block as uncompressed rows. On aged data
nearly every block is touched, so a photo record of 960 bytes took 882 to 925 on the wire. A 1 Gbit/s link then admits under 140,000 records/s. Writes
take 0.25 to 0.4 of a core whatever the scans do, so records per CPU-second also follow the bytes.

Unless stated, figures are single runs on an 8-vCPU EPYC guest, with TLS, and all were exact. Its host took 1 to 17% of the CPU time, which moved rates by up to
a third. Trust bytes and shares of a profile. Write p99 was 9 to 87 ms in nearly every run, and does not rank the designs.

## Designs

| Design | Commit | What it is | Lines |
| --- | --- | --- | --- |
| Rows | `1d2096a` | Touched blocks as uncompressed rows | |
| A | `055ff4d` | Compress a touched block again, and cache 2,048 of them by their delta rows | 80, on the splicer |
| **B** | `f998f14` | Encode each record with a symbol table, and splice the live ones | 1,300 |
| B with Huffman prefixes | `281298f` | A code's prefix depends on the cluster of the previous symbol | 1,750 |

Cells are thousands of records per server CPU-second; thousands a second for a node; wire bytes; client µs a record.

| Profile | Rows | A | B | With Huffman prefixes |
| --- | --- | --- | --- | --- |
| `production` | 112; 74; 882; 2.8 (25 s only) | 239; 192; 347; 1.5 | **347; 237; 282; 1.5** | |
| The same with 3 nodes and 400,000 cached keys, best of up to 3 runs | 172; 87; 925; 2.8 | 320; 221; 346; 1.7 | **603; 359; 278; 1.3** | 482; 341; 233; 2.2 |
| Worst of those runs | | 214; 129 | 467; 313 | 303; 199 |
| Paced at 73,000 records/s a node | | 149; 71; 354; 2.1 | 163 and **191**; 71; 287; 2.0 | 178; 72; 244; 2.6 |
| `throughput --tls`, 30 s | | 936; 905; 345; 1.0 | **1,403; 1,186; 279; 1.1** | |
| `cold --tls`, 20 s, random values | | 194; 185; 963; 1.5 | 274; 217; 963; 1.5 | |

**B won** on CPU and bytes, and its peak memory was 40 to 90 MiB lower. A's cache misses when data exceeds it, which is the customer's case. A without the cache
remains as the path for data that a table does not suit, and for clients of the first release. A ran before jobs were steered to cached segments, which would raise its hit rate.

Huffman prefixes save 16% of the bytes, but each code waits for the previous one: decoding takes 0.77 µs instead of 0.23, and finding a record's symbols
0.70 instead of 0.055. Every rewrite pays the second, and so does a page for a client without the table. Two of its three runs had 16% stolen time,
so it deserves another trial where the link is the only limit.

## The codec

Bytes of a value, on records that the table was not trained on. Debian is that system's package index as JSON. Dictionaries of zstd and S2 were
tried [earlier](page-path.md): no smaller than blocks, and several times slower to decode.

| Variant | Photo, 929 B | Debian, 842 B |
| --- | --- | --- |
| MinLZ blocks of 64 KiB | 306 | 307 |
| 13-bit codes; candidates are only concatenations of neighbours | 284 | 269 |
| Also any symbol with the next byte | 261 | 270 |
| **Only short symbols with the next byte, and not in the last generations** | **254** | **263** |
| The same with 14 bits and twice the sample and table; 12 bits, with bytes in every generation | 246; 267 | 240; 286 |
| Huffman prefixes by context | 205 | 223 |

Concatenation alone sticks at pairs and quadruples of hex digits; all 4,096 triples fit in 13 bits. Training takes 0.3 s, and encoding 2.2 to 3.9 µs a record.

## Decisions inside B

- **A table belongs to a file,** so nothing is replicated or retired. Files share the node's latest table while it wins a trial, which makes training rare.
- **Only used symbols are stored or sent.** Requiring a symbol to occur in many records is not enough: all of one user's records may be deleted. A client names
  the symbols that it has, and once those cover a file, its pages skip the search.
- **Delta rows stay raw.** Encoding them when they are written would put 3 µs on the write path, and tie their lifetime to a table. [They are encoded now](encoded-rows.md).
- **Runs stay column blocks,** so nodes of both releases apply the same log. `import` and `copy` encode symbol blocks again, for about 2 µs of the tool's 3.8 µs a record.
- **No hashes are stored.** They are 3% of the bytes, and a splice computes only six for each delta row.
- **The table is at the end of its file,** because only then are its used symbols known. Salvage of a truncated file takes them from other files.

| Later change, by itself | Gain |
| --- | --- |
| Spliced rows count more towards a rewrite, which now costs 0.58 µs a record instead of 2.5 | `throughput --tls`: 714,000 in 20 s to 1,181,000 in 30 s, partly from the longer run |
| Loaded files are converted when the load pauses, not by the first scans | 1,181,000 to 1,403,000. It takes a node about 6 µs a record after the load |
| A cache of encoded delta values, and half that weight | Building pages and rewriting fell from 2.4 to 1.7 times the CPU of sending, in profiles of the cached run. At 2% stale rows a page takes 135 to 146 ns a record instead of 175 to 186 |

## What it costs elsewhere

`BenchmarkValueKinds` with 2% of the records in deltas, rows against B, without sending. Cells are before; after.

| Values | Wire bytes | Server ns | Client ns | First rewrite µs, with training |
| --- | --- | --- | --- | --- |
| Photo | 815; 277 | 415; 163 | 124; 363 | 2.5; 6.2 |
| Debian | 761; 281 | 407; 236 | 102; 447 | 2.8; 9.1 |
| Random | 979; 963 | 441; 448 | 68; 93 | 1.7; 2.4 |
| 1 to 3 bytes | 58; 21 | 59; 63 | 33; 90 | 0.3; 0.7 |
| 0.9 MiB | 296,427; the same | 25,000; 32,000 | 159,000; 155,000 | 1,750; 1,770 |

An uncached get took 11.4 µs before and 10.0 after.

## With shared reads and the link's pacer

Thousands of records per server CPU-second at `1a6e764`, beside the first release, whose pages carry dead values.

| Profile | First release | Now |
| --- | --- | --- |
| `production` | | 447, at 321,000 records/s a node and 279 bytes |
| Paced at 73,000 records/s a node | | 207 |
| `throughput --tls`, alternating; four client CPUs were the limit | 1,666; 1,637 | 1,439; 1,372. With 14 CPUs of a busy machine: 1,882 |
| `cold --tls` | 408 | 679, mostly from shared reads |

`throughput` is 15% below the release. In its profile sending takes 38% of a server, building pages 19%, listing cached segments 7% and rewrites 2%.
In the paced run a record takes about 1.0 µs in pages, of which sending is 0.3, and 0.5 in rewrites.

## A later profile, and small pages

`throughput --tls` at 1,335,000 records per CPU-second, with 7% stolen, in percent of the servers' cores: sending 26, of which AES-GCM is 11; building pages 20, of which
encoding delta rows is 5, reading them 4 and reading blocks 4; idle 14. Most of the rest is the write path. Listing cached intervals takes at most 1.
The two avoidable copies of a spliced block take 1.6 and 0.6, which is below the noise of a run, so they stay.

A page of under 256 records decoded every value of each block that it entered. It now verifies the column, and decodes only the values that it returns.
`BenchmarkReads`, in µs a page, alternating:

| Records | Before | After |
| --- | --- | --- |
| 10 | 47; 44; 48 | 19; 17; 16 |
| 100 | 112; 106; 117 | 67; 92; 73 |

`BenchmarkInterfaces` cannot show that gain: a gRPC page of 10 took 0.5 to 2.2 ms with either binary.

A whole Go scan of 100,000 records took 26 ms, against 18 ms from servers of the first release, in one run each. Decoding symbols is 75% of the client's CPU in that scan.

## Export and restore

Thousands of records a second in three alternating runs, on tmpfs and a busy machine.

| Job | Rate | Reference | Ratio of medians |
| --- | --- | --- | --- |
| Export after 5% overwrites, 5 cores | 2,523; 1,872; 1,792 | Scanner: 1,768; 2,282; 2,136 | 88% |
| Export of an idle cluster | 3,793; 3,173; 3,873 | Scanner: 3,212; 3,133; 3,180 | 119% |
| Restore, 8 cores | 537; 251; 481 | `pg_restore`: 319; 264; 312 | 1.5 |

An export now stores every block as it arrives. Part of its higher share is a slower scanner, which ran at 3,839 while pages could carry dead values.

**Restore misses its target of 2.** The three replicas take 10 µs a record and the tool 3.5, and no part dominates: small files 17% of the servers, merges 14%, the collector 15%.
Growing two buffers in fewer steps cut allocation by a fifth, and the servers' CPU from 10.1, 9.5 and 11.0 µs to 8.7, 9.7 and 10.0. Not built: symbol blocks in runs. They would save
the tool's encoding, a fifth of the bytes and the later conversion, but every replica must first be known to apply them.

## A silent skip

A merge can put a run's column block into a file with a table. A page encoded that block again without checking whether each record fitted, so
values on both sides of 16 KiB went to the encoder's two kinds of block at once, and the large ones were dropped. Checksums cannot see that,
and no test had such a block; a review found it. Every splice, rewrite and merge now compares the records of its result with those that it was given.
With the defect planted again, the simulation still passed, because retries hid the error. It now looks for the error itself, and at least three of its 40 seeds fail.

## A cached value outlived its symbols

The cache of encoded delta values was keyed by the table's ID, but a rewritten file keeps only the symbols that it uses. Once the complete table had left
the memory, a hit could hold omitted codes. Pages with that row failed to decode, and a rewrite stored the record undecodably. A review found it.

The key now includes a digest of the table's codes, which costs nothing per record; checking the codes of each hit would take another pass over the value.
The rows of a file whose table changes are encoded once more. A file's writer also refuses codes that its table omits, so no other source of them can replace good data.

## A page that no client accepted

A job test hung in about one run of twenty. Stopped clients holding page grants was the wrong guess: the metrics showed an idle server that sent one page again and again.
The client refused it for 188 to 439 raw bytes above 4 MiB. A page counted a spliced row as its key and value, without the framing of a column block, and checked the true
size only after a splice, not before a clean block. Data that compresses more than fourfold reaches that limit first. The count now follows the body's true size.
