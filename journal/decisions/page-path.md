# The page path

> **Partly superseded** by [clean-pages](clean-pages.md). Block files remain, but they hold symbol blocks, and the server drops outdated records.

## Problem

The headline is verified records per server CPU-second. With plain rows in Pebble (the `baseline`
tag) the server reads, copies and sends every byte of every record on every scan, and a record is
983 bytes on the wire. The goal was to compress once and to touch no record byte during a scan.

All figures come from a shared 32-vCPU EPYC guest that was busy with other work; the same
microbenchmark varied by up to 2 times between runs. Unless a row says otherwise, a figure is
**one run**, so only the large differences mean anything.

## Designs

| Design | Commit | What it is |
| --- | --- | --- |
| Rows | `11ae91c` | The baseline's storage (uncompressed 64 KiB Pebble blocks, one pooled buffer a page) over the same write path as the other two |
| A | `84e9bca` | Rows whose values are compressed one by one against a 32 KiB zstd dictionary; the client decompresses |
| B | `ec2e058` | Segments: a file of compressed blocks plus a delta in Pebble; `sendfile`; the client merges |

A is flattered: its dictionary was trained offline on the benchmark's own generator, and nothing
trains, replicates or retires dictionaries. C (a file of dictionary-compressed values, filtered on
the server) was not built, because it inherits A's client cost and adds a copy to B.

`telwick bench nightly --profile throughput --keys 200000 --duration 10s --partial-passes`, run back
to back. Every run was exact.

| Run | Design | Records per server CPU-second | With client CPU | Client µs a record | Wire bytes | Point read p50 |
| --- | --- | --- | --- | --- | --- | --- |
| Plain TCP, Zipf writes | Rows | 482,000 | 245,000 | 1.50 | 983 | 2.5 ms |
| | A | 714,000 | 158,000 | 4.55 | 410 | 3.8 ms |
| | **B** | **1,796,000** | **354,000** | 2.09 | 339 | 2.0 ms |
| TLS, uniform writes | Rows | 415,000 | 192,000 | 2.23 | 983 | 2.1 ms |
| | A | 517,000 | 129,000 | 5.28 | 409 | 3.7 ms |
| | **B** | **1,093,000** | **259,000** | 2.67 | 352 | 2.5 ms |
| `cold`: 500,000 random values, 192 MiB a node | Rows | 229,000 | 145,000 | 1.74 | 985 | 6.4 ms |
| | A | 213,000 | 135,000 | 1.88 | 986 | 5.8 ms |
| | **B** | **385,000** | **195,000** | 2.00 | 967 | 3.0 ms |

An earlier pair, with 300,000 keys and a slower write path, gave 228,000 for rows and 1,224,000 for
B. On plain TCP, B's servers were 80% busy and the clients were the limit, so the fixed cost of the
write path weighs on its figure. A also loaded half as fast (7 s against 3 to 4 s), because every
replica compresses every value while it applies the write. Write p99 was 12 to 36 ms in the six
warm runs and 72 to 140 ms in the cold ones, with a bare probe at 2 to 11 ms. None met 10 ms, and they
are too noisy to rank the designs on latency. In the cold run B was the worst on p99, and took 38 s to
load against 16 to 19 s. These commits predate the scheduler's handling of uncached reads and the
readahead change below. The slow load persisted in later runs (35 s), and is unexplained. `paced`, and `cold` with TLS, were not compared.

A's first run showed 23 µs of client CPU a record. That was the prototype's fault: all workers shared
one zstd decoder. With a decoder each it fell to the figure above.

**B won** on server CPU, total CPU and wire bytes. It costs about three times the storage code of rows,
a block decompression on each uncached point read, and dead bytes that the client must drop.

## Transport

`f04486b` sends 1 MiB ranges of a cached file over loopback from a single-threaded server. Three
alternating runs, in GB per server CPU-second:

| Framed, `sendfile` | Framed, `pread` and `write` | gRPC, pooled buffer with no codec copy | gRPC, protobuf `bytes` |
| --- | --- | --- | --- |
| 2.4 to 2.6 | 1.1 to 1.9 | 0.6 to 1.1 | 0.5 to 0.8 |

gRPC cannot use `sendfile`, and copies again into 16 KiB frames. Pages use the framed response.

## Codec and block size

Photo values of 927 bytes; bytes and µs a record, best of four:

| Codec | Records a block | Bytes | Encode | Decode |
| --- | --- | --- | --- | --- |
| zstd fastest | 16; 32; **64**; 128 | 324; 300; **288**; 281 | 4.3; 5.3; **5.7**; 6.7 | 1.13; 1.37; **1.15**; 1.12 |
| zstd default | 64 | 288 | 10.7 | 1.22 |
| zstd better | 64 | 281 | 27.1 | 1.18 |
| S2 | 64 | 446 | 1.3 | 0.44 |
| MinLZ fastest | 64 | 445 | 1.7 | 0.54 |

With keys, hashes and versions, zstd blocks of 16, 32 and 64 KiB take 359, 332 and 318 bytes a
record, and `Decoder.Decode` took 2.09, 1.87 and 1.43 µs, with no allocation per record. Raw blocks
decode in 0.05 µs. We chose zstd at 64 KiB, because the link is the limit between real machines and
MinLZ sends 53% more bytes. **It misses the target of 0.7 µs a record for the client**: with warm
caches and the best of 15 runs, zstd alone takes 0.79 µs in Go and 0.62 µs in C, which is too small
a gain to put cgo in the client. Exports may use MinLZ, where encoding speed matters more. (Block files
later moved to MinLZ's Huffman level; see [write-latency.md](write-latency.md).)

The price of 64 KiB is the point read: 107 µs from a file, against 20 µs for a version alone, which
needs only the key column.

## Decisions inside B

- **Segments are not partitions.** A split then touches no data, and a file has a bounded size
  however large partitions are. Installing or removing a replica cuts the segments at its ends by
  metadata alone; the dead part of a file counts as stale and goes with the next rewrite.
- **The delta is keyed by generation.** The alternative, deleting merged rows in place, leaves
  tombstones that every later page steps over, and must spare the rows written during the rewrite.
- **A deletion is a visible row.** Pebble skips any number of its own tombstones inside one `Next`,
  so a page could not bound its work.
- **No ingestion.** The segment table is ordinary Pebble rows, so a rewrite or a snapshot installs
  in one batch, and the hazards of `IngestAndExcise` (not atomic for readers, durable out of order)
  do not arise.
- **When to rewrite.** A fixed stale share is wrong at both ends: 5% costs a sixth of a core at
  1,500 writes/s on replicas that nobody scans, and 30% nearly doubles the wire bytes of those that
  are scanned. So the share follows the write rate, which holds the cost at a few percent of a core,
  and scans make a segment due once its delta has cost them as much as a rewrite would.

## Later changes, each by itself

| Change | Gain |
| --- | --- |
| The reference zstd encoder when built with cgo | Encoding 3.76 to 2.02 µs a record at the same size; a whole rewrite 8.3 to 5.7 µs (runs at different times) |
| A cache of records for point reads | Zipf reads take 46 µs, against 107 µs uncached; uniform reads are unchanged |
| Size estimates count only a span's share of its segment's writes | 12.1 to 17.8 µs a loaded record before, 5.2 to 6.0 after (`BenchmarkEstimateSize`, three alternating runs). Before, 16 partitions in one segment each read their whole span on almost every estimate |
| No kernel readahead on block files (the disk's was 8 MiB); one explicit readahead of each page's range | `cold`, one run each: 329,000 to 457,000 records per CPU-second, 860 to 261 bytes read from disk a record, write p99 75 to 20 ms. Much of that is a better hit rate, so colder data will gain less. Its cost on cached data was not measured |
| Seeking past old versions of a hot key (`NextPrefix`) | Not measured by itself |

Two guesses were wrong or did not matter:

- **Smaller memtables.** An early profile had 7% of the server in skiplist insertion. With 16 MiB
  and 64 MiB memtables, in 46 s runs, commits took 3.1% and 3.2% and page building 14.0% and 13.6%,
  and flushes and compactions cost more with the smaller one. They stay at up to 64 MiB.
- **The scan trigger's factor.** At 4, rewrites took 7 to 10% of the server and delta reads 14%. One
  grows as the other shrinks, so the sum is nearly flat. It is now 3, by calculation only.

One failure was found on a real full disk. A rewrite wrote all its files before it freed anything,
and ignored the deletions made since it froze the delta, so deleting every key freed nothing. It now
installs one file at a time, drops records that the active delta hides, and leaves free space for the log.

## Not done

- Reading deltas out of Pebble is the largest cost left in a page: about as much as `sendfile`. A
  cache of encoded delta rows per block would remove most of it, but only where a node is scanned
  many times a second, as in `throughput`. It does nothing when data exceeds memory.
- A page of 10 records decodes a whole block (70 µs); one of 100 records takes 220 µs.
- With TLS each byte is read, encrypted and written. The test kernel has no kernel TLS.
- A conditional write reads a key column on the event loop, so on cold data it waits for the disk.
