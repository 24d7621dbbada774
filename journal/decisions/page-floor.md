# Pages near their floor

## Problem

At a night's rate, pages took a quarter of the servers' CPU, and in `production` most of it. On aged data nearly every block has a delta row, so nearly every block is spliced.
The [cache of splices](unpaced-scans.md) had four hits in five in `night`, but a hit still read and hashed the block's delta rows, and copied the block twice.

Unless stated, figures are from a shared 32-vCPU EPYC guest with other work on the same cores, so trust shares more than times.

## Profile

`night` with three one-core nodes, sampled with the kernel for 10 s, one run each. Cells are µs a record. The last column has 30 writes/s instead of 1,500, so nearly every block is a hit.

| Part | Before | With stamps | Nearly no writes |
| --- | --- | --- | --- |
| Building: delta rows, reads, splices, their cache, views | 0.48 | 0.32 | 0.13 |
| AES-GCM | 0.11 | 0.11 | 0.09 |
| Copies: joining, and two within TLS | 0.08 | 0.08 | 0.07 |
| TCP, and handing packets to the link | 0.18 | 0.18 | 0.14 |
| Interrupts that arrive during a page | 0.14 | 0.12 | 0.06 |
| Requests, hints, the link's limit, yields | 0.18 | 0.17 | 0.12 |
| **Total** | **1.17** | **0.99** | **0.61** |

With this TLS library and kernel, the floor is the cipher, one copy and TCP: about 0.27 µs at 290 bytes a record. Everything but the first and last rows follows the bytes.

## Stamps

The earlier entry rejected counters of writes, because a mistake there is a stale record. The rule that makes them safe is short (`storage/splice_cache.go`: `spliceKeys`), and needs no invalidation:
a commit stamps before it is visible, and is counted afterwards; a view reads the count first, and the stamp last. A stamp above the count only bypasses the cache, and a pin then uses its own ID.
Only files that pages have read have stamps, so followers pay nothing.

A property test reads views and pins of different moments in any order, and a second test races pages with commits. Removing the stamp, the comparison with the count, or the pin's ID each fails the first of them.

`BenchmarkAgedPages`, with 1/8 of the records in deltas; ns a record to build a page, one run:

| Page | Before | After |
| --- | --- | --- |
| Whole records; every block is a hit | 242 | 25 |
| Whole records; every block is a miss | 893 | 312 |
| Keys only; hits | 239 | 7 |
| Keys only; misses | 260 | 228 |

By the earlier profile, a miss got cheaper mostly because a row that replaces a record reuses its stored key, and a new key stays raw. Encoding each key had needed the matcher, which is never in the processor's cache.
A keys-only page is made of ordinary blocks with empty values, so clients of 0.3.0 decode it.

Hits read no delta row, so they no longer bring a rewrite nearer. That is right: the rewrite would save them nothing.

## Smaller changes to a miss

Seconds in profiles of 8,000 pages, of about 9 s in all. Reading the block takes a quarter, and the delta rows a further quarter.

| Change | Before | After |
| --- | --- | --- |
| Find a row by interpolating its hash, instead of by bisection | 1.06 | 0.49 |
| Parse the four sizes of an entry with one load | 0.64 | 0.45 |
| Compare the usage of symbols with that of the file, instead of converting it to a set | 0.36 and 0.49 | 0.11 |

A client also offers its last symbol table to every node, since nodes converge on one. Its first pages from each further node then need no search for their symbols. That was not measured.

## The copies stay

`BenchmarkEncryptedPage` sends blocks of 18 KiB that are not in the processor's cache; µs of the sender for each MiB, alternating:

| Blocks are joined first | Passed to TLS one by one (`f1d3beee`) |
| --- | --- |
| 816; 777; 800; 794 | 842; 781; 824; 739 |

I had expected 5%. But the first copy is the read from memory, wherever it happens, and each block then ends in a short record. An earlier prototype that removed two copies also stayed within the noise of a run.

| Not built | Estimated gain | Why not |
| --- | --- | --- |
| A record layer of our own, without the two copies within TLS | 0.02 µs a record | It needs the session's keys, and security code of our own. One copy would remain, for the type byte of each record |
| AES-GCM in 512-bit vectors. Go's runs at 3.2 GB/s here, and is 41% of sending | 0.07 µs | The same, and in assembly |
| TLS in the kernel, which would give both | 0.12 µs | The test kernel has none |
| Apply only the new rows to an outdated splice | 0.12 µs in `night` | `night` has so few keys that a block is written every 2 s. In a real night that is every 200 s, and an entry seldom meets a write |
| [Huffman prefixes](clean-pages.md), for 16% fewer bytes | 0.08 µs, and 19% more records on a full link | A new stored format, and three times the decoding in every client |
