# Later rewrites, key filters and planned maintenance

## Problem

At a night's rate, a node wrote over 7 KB for each 1 KB that it applied. A segment was rewritten once its deltas reached 1/16 of it, on followers too, which nobody scans.
A later rewrite leaves more deltas, and a get searched every one of them. Each step of the maintainer also visited all segments several times without a yield.

## Method

`BenchmarkAging` with `-aging-records 2000000 -aging-memory 64`, on an 8-vCPU EPYC guest with a disk, six runs at a time. Variants are `096348e` with one constant or branch changed,
and "before" is `a47c73e`. Bytes exclude the log, and repeat to 1%. CPU times vary by up to 30% between runs, so each cell lists all three. Space is the mean over that of the loaded store.

## The threshold

A replica needs no role in the policy: the scan trigger already rewrites what is scanned, so the write trigger only has to bound space.

| Load | Version | Bytes a write | Space | CPU a write, µs |
| --- | --- | --- | --- | --- |
| 1,500 writes/s, 49 scanned records each | Before: 1/16 | 6,340 | 1.12 | 60, 61, 56 |
| | 1/4, raw rows | 3,800 | 1.39 | 62, 55, 58 |
| | **1/4, [encoded rows](encoded-rows.md)** | 2,220 | 1.26 | 41, 39, 38 |
| 7,500 writes/s, 12 scanned records each | Before: 0.19 at this size | 3,030 | 1.37 | 37, 46, 40 |
| | 1/4, raw rows | 2,970 | 1.43 | 39, 47, 36 |
| | **1/4, encoded rows** | 1,760 | 1.28 | 25, 23, 26 |
| | 1/6, encoded rows, one run at 1,500/s | 2,530 | 1.18 | 32 |
| | 1/3, encoded rows, one run | 1,540 | 1.39; at most 1.49 | 29 |
| 1,500 writes/s of incompressible values, one run | Before | 18,470 | 1.06 | 58 |
| | **1/4** | 6,340 | 1.23 | 44 |

**By itself, the threshold saves bytes and no CPU**, because pages pay what rewrites save. With incompressible values, a page costs 850 instead of 520 ns a record at this rate of scans.
Snapshots also carry more delta rows, which are not compressed.

1/4 is the only row that keeps both the bytes within 3.5 KB with the log, and the space within 1.4. No threshold gives 2.5 KB and 1.25 together. About half of the extra space is rows that rewrites have
merged, and that stay until their whole epoch is unused. Rewriting in key order would let whole tables of an epoch go earlier, for a calculated 1.15 at 1/4. That was not tried.

**An earlier scan trigger was not kept.** At one instead of three times the segment's size, pages took about a fifth less CPU. The total was 25, 21 and 22 µs at 7,500 writes/s, which is within the noise, and
40, 35 and 36 at 1,500. It wrote 180 and 400 bytes more, and the first would use most of the margin to 3.5 KB.

## Key filters

| Option | Result |
| --- | --- |
| Pebble's filters alone | A get prepares a seek and loads a filter block for each delta: 32, 41 and 24 µs |
| **A Bloom filter for each delta, in memory** | 15, 13 and 15 µs. It takes 2 to 6 bytes a row |
| Storing the filters | Not built. It would be a new format, with a damaged filter as a new way to miss a key. Gets rebuild them instead, and until then take 36, 20 and 28 µs |

A false negative is a wrong answer, so the absence of a filter always means "search". A filter is created only for a delta without rows, and gets each key before its row commits.
A merged, restarted or dropped delta has none. The model test and the simulation drop and rebuild filters at random.

The filter also recognizes a repeated write, which then does not count towards a rewrite. With `-aging-zipf`, that alone cut a write from 1,520 to 870 bytes, and raised the space from 1.18 to 1.25, in one run each.
A value whose size changes by a factor of 2 counts again, or else one key could hide any growth.

## The maintainer's step

`BenchmarkMaintainerStep`, in µs of CPU, with the two versions side by side. Nothing is due.

| Segments, as of | A step before | A step, as a mean with its plans | One plan |
| --- | --- | --- | --- |
| 540: 20 GB | 494, 441, 446 | 81, 51, 86 | 216, 118, 192 |
| 2,700: 100 GB | 2,560, 1,980, 2,700 | 143, 132, 364 | 1,220, 1,020, 4,900 |
| 27,000: 1 TB | 36,300, 38,900, 38,600 | 153, 189, 162 | 18,300, 20,200, 17,300 |

A plan still visits every segment, but lasts for one step per 256 of them, and yields in its costly loops. I did not build an incremental policy: the thresholds
depend on the write rate and on all other segments, so every change would have to sort again. The end of an epoch is unchanged, at about 0.25 s in short commits at 1 TB.

A plan can be outdated. An expired window or low space therefore replaces it, so erasure does not wait. So does the end of a lag, which would otherwise slow the writes for up to 100 s at 1 TB.

## Rewrites without a gain

One store took 400,000 records in virtual time, was idle for 10 minutes, and then took five bursts of 2% of its records, a minute apart. Cells are rewritten bytes over those of the store.

| Values; load | Idle minutes, at 1/64 | At 1/16 | Bursts, at 1/64 | At 1/16 |
| --- | --- | --- | --- | --- |
| Photo; runs | 0.96 | 0.96 | 4.8 | 0.96 |
| Photo; rows | 0.96 | 0.69 | 4.8 | 1.24 |
| Incompressible; runs | 0 | 0 | 4.8 | 0.97 |
| Incompressible; rows | 0.97 | 0.69 | 4.8 | 1.25 |

I expected the waste in the conversion of loaded files. There is none: its trial leaves incompressible, hexadecimal and Base64 values alone, and photo records shrink from 131 to 105 MiB.
The waste was the idle threshold: every burst rewrote the whole store, 48 bytes for each byte written. It is now 1/16 unless the disk is nearly full, and an idle store starts no rewrite early.
After a load of rows, the remaining rewrites free 5% of the space of incompressible values, and 17% for photo records.

Two cases remain. A purge rewrites a segment whose deltas only insert, since the store does not know that they replace nothing. It also rewrites each file of a received snapshot once, since its outer blocks may hold foreign records.

## Large epochs

With 100 million records, an epoch had about 28 flushes. Pebble compacted it after 12 and 24, and its end did so again. An epoch now ends instead of such a compaction, once it has 1/16 of a cycle.
In the first 12 million writes, that cut the compactions from 730 to 530 bytes a write. Over longer runs the gain is smaller: 660 to 600 with `-aging-records 12500000 -aging-memory 64`, which has the same proportions.
The re-merging still grows with the store, by a calculated factor of 10 at 1 TB. That size would need tiers within an epoch, and the eviction of block indexes.

## Wrong measurements

- The benchmark's first symbol table was trained on unrepresentative keys, and was 5 to 8% worse than a rewrite's. So some runs encoded the whole store again, for 2.5 times the CPU of their rewrites, and the space looked smaller.
- Resident memory seemed to leak at 250 MiB a minute once the benchmark's goroutine could change its thread. That was glibc's arena for each thread, which [a server disables](process-memory.md).
- The profiles aged a store by 0.03, which is the steady state of the old threshold, and would have flattered the new one.
