# HTTP and gRPC scans on a real link

## Problem

A gateway page passed neither the scheduler nor the pacer. It took an inner hop of 0.3 KB a record, and then 1.0 or 1.3 KB to the caller.
On 1 Gbit/s links that filled the queue ahead of writes.

## Compression

Without compression, 70% of the link carries 90,000 gRPC or 66,000 HTTP records a second. Writes take 0.4 to 0.5 of a node's core on the
machines below, so 140,000 records a second leave under 4 µs for each. The best of 15 to 40 runs on 1,000 photo records, in µs and bytes a record:

| Encoder | Protobuf, 975 B | JSON, 1,326 B |
| --- | --- | --- |
| `klauspost` gzip: Huffman only; level 2; level 5 | 1.1, 651; 2.8, 334; 7.2, 317 | 1.6, 945; 4.1, 448; 10, 411 |
| zstd, fastest | 2.5, 310 | 3.3, 405 |
| Snappy, which neither curl nor Python reads | 0.9, 485 | 1.3, 657 |
| `fastgzip`, probing every 3rd byte | 1.4, 360 | 2.0, 520 |
| **`fastgzip`, every 11th byte.** Values only, on which every 3rd gives 1.3, 320 and 1.8, 468 | 0.94, 363 | 1.4, 567 |

With a library, compression took most of a page's CPU, and scans were slower than without it: 43,000 gRPC records a second with gzip and 41,000
HTTP ones with zstd. So `fastgzip` writes standard gzip itself. It finds only matches of 8 bytes or more, and builds each Huffman code from a
sample of 32 KiB instead of counting every byte. A minimum match of 16, loads without bounds checks, and a loop without a branch for the last literals
each gained under 7%, and were dropped. No cache of responses was built: HTTP and gRPC jobs follow no hints, so they rarely read one page at the same time.

gRPC would compress into buffers of its own, after the page's lease has ended. `Scan` therefore writes its compressed message through `grpcinternal`.
Python and Java clients accept gzip without asking for it, and get it from another host. Compressing only while another page was in transfer
gave 51,000 records a second against 56,000, because that signal is also true when the CPU is the limit. By calculation an exact mix of
compressed and plain pages would gain 15 to 20%, for twice the bytes.

## Other changes

One run each on an 8-core virtual machine, where the jobs are short of CPU too. Thousands of gRPC records a second, for each node:

| Change | Rate |
| --- | --- |
| Scheduler, pacer, `next_address` and the library's gzip | 43 |
| Pages shrink only after a wait of 0.5 s, not with the number of callers. Under 256 KiB, a node decodes every record itself | 56 |
| `fastgzip`, every 3rd byte | 76 to 86 |

Of that last profile's 62% of a core for scans, gzip took 25, building pages 10 (5 for encoding recent writes), decoding 8, sending 8, the hop to the
node itself 6 and protobuf 4. So the gateway now reads its own node's pages in the process, with recent writes left uncompressed, appends protobuf
directly, and probes every 11th byte. Those four were measured together, and with a cheaper write path.

## Result

The `production` profile with 3 nodes, 300,000 cached keys and 12 s, on a quiet 32-core machine; three runs of each commit. Thousands of records a second for
each node, and the worst node's write p99 in ms. The middle commit alternated with each of the others.

| Commit | gRPC | p99 | HTTP with gzip | p99 |
| --- | --- | --- | --- | --- |
| `d17d3c9`: before | 63; 68; 70 | 39 to 62 | 52; 53; 56, uncompressed | 79 to 125 |
| `35478d0`: every 3rd byte | 87; 113; 95; 93; 100; 105 | 7.7 to 8.2 | 76; 91; 87; 86; 95; 83 | 7.8 to 8.3 |
| `612e534`: with the four changes | 112; 125; 95 | 8.1 to 8.3 | 103; 97; 89 | 8.3 to 8.5 |

The node's core is the limit, with the link at 30 to 52%. On loopback, a client that asks for gzip by default, as Go's does, gets half the
records of the first release in `BenchmarkInterfaces`: 34,000 a second against 61,000 for pages of 1,000 records of 1 KB.

A last profile, at 95,000 gRPC records a second: gzip 25% of the core, decoding 10, sending 10, building pages 6 and protobuf 4. So the page in the process
saves about 1.2 µs a record. Probing every 11th byte saves only 0.15 µs once its extra bytes are sent, and direct protobuf shows no gain beyond yielding to writes more often.
What is left: Huffman coding in assembly, and decoding a block at a time.

One system call for all TLS records of a gRPC write was built and dropped. In alternating runs on a virtual machine, sending took 5.1, 5.8 and 4.9% of the core instead of 6.8, 5.9 and 6.6,
but a node delivered 88, 98 and 85 thousand records a second against 88, 103 and 86. It also buffered replies to TLS key updates until the next write.
