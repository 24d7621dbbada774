# Encoding a value once

## Problem

[Encoded rows](encoded-rows.md) had each of three replicas encode each value, for 25 to 29 µs a write in all. Links and logs carried the whole 1 KB of a value that takes 280 B in a block.
The encoding queue also returned up to 1 MiB to the loop at once, so 5% of the loop's time at 5,000 writes/s was in rounds of over 1 ms.

Unless noted, figures are µs a client write over three servers, from `perf record -e cpu-clock` for 15 to 25 s, one run each, on 4 CPUs of a busy 32-vCPU Xeon guest.
Its caches were cold, so it overstates everything that misses them. Totals varied by 10% between runs, and single parts much less.

## Small commits

A batch now commits at 48 KiB and encodes its own rows, so the queue and the sealed batches are gone. A smaller batch waits until a second after the last commit, unless a read needs it.

| `night` | Encoding | Commit | Storing the state | Sum | Pages; gets |
| --- | --- | --- | --- | --- | --- |
| Queue, and a commit each tick | 26.9 | 22.0 | 3.7 | 52.6 | 88; 9.6 |
| `b3de6c87` | 21.8 | 14.3 | 3.2 | 39.3 | 96; 9.8 |

The second run's other parts were 14% slower, so pages lost nothing that this method shows. A prototype that always committed once a second was 6% better at night and 9% worse at 5,000 writes/s.
The size limit avoids the second. At 1,500 writes/s a node, no apply or commit took over 0.9 ms of the loop's CPU time.

## Who encodes

| µs for one value of 1 KB, median of 61 | Warm | After 4 MiB of other memory | After 128 MiB |
| --- | --- | --- | --- |
| Encode | 2.7 | 4.1 | 37.7 |
| Decode | 0.33 | 1.1 | 10.0 |
| Check that the table has its codes | 0.19 | 0.25 | 3.1 |

| Option | Result |
| --- | --- |
| The leader | A prototype gained 3 to 7% with worse latency. At night a leader gets two or three values at a time, with a cold matcher, so one encoding costs about as much as three in batches |
| The entry carries both forms | It needs no replicated table, and makes links and logs a third larger |
| Each client trains a table | Rows would never share the table of their file, so each page would encode them again |
| **The client, with one table for the cluster** | Chosen. A gateway is such a client. A prototype with stand-in values went from 125 to 104 µs |

A table for each node or partition would need 0.5 MB of matcher for each in every client, and followers' files would differ from their leaders'. Keys are hashed, so most partitions hold the same mix anyway.
A file whose records differ by over 10% keeps a table of its own, and its commits translate the codes.

## How a replica gets the table

| Option | Problem |
| --- | --- |
| A record of the system partition | A replica could hold an entry and lack its table, so writes would depend on the control plane. The replaced record would also outlive `purge-after` |
| Connections and log files each carry the symbols that they use | Exact erasure, and a second dictionary in both the transport and the log |
| Each entry carries the symbols that it is the first to use | The first 100 values use most of them anyway, and each such entry rebuilds the table on three replicas |
| **Each partition logs the whole table** | Chosen. It costs about 35 KB for each written partition every 40 minutes, and equal tables share their memory |

So agreement on the cluster's table is only a hint, and needs no stored state. Safety has two checks. The receiving node decodes each value and compares the client's checksum. Each replica then requires
that its own state has every code, because the table can change between the proposal and the entry. Either failure has no effect, and the client sends plain values.

Three cases were easy to miss:

- A missing symbol decodes to nothing. A client could state the size and checksum of that result, and a fuller table of the same ID would later decode more. The first check therefore tests each code too.
- Release 0.3.0 ignores unknown fields, and would store codes as a value. A running client can meet it after a restore of every disk, so encoded writes have a method of their own.
- Salvage without Pebble has no state. It takes the symbols from any log or block file, and names the entries that it cannot decode.

## Erasure

A symbol may die right after its sample, in any partition. A store erases the log and, now, replaced metadata at two thirds of its purge period, and keeps the last third for rewrites. A lifetime of a twelfth fits
in that third, so no window became shorter. Moving the start of the window back to the sample would have shortened windows by up to a quarter.

The price is a weaker promise about what is sent: a writer can receive a frequent substring of a deleted value for up to 80 minutes. A replica without a leader keeps its table until it has one again.
The cluster test of erasure passed without the compaction of the metadata, because Pebble happened to compact it. Only the store's own test fails without it.

## Gain, by itself

`9fe66cbe` against `7da8c932`, alternately, with `night` for 20 s on an idle 32-core EPYC:

| | Each replica encodes | The client encodes |
| --- | --- | --- |
| Thousand records per server CPU-second | 253; 256; 271 | 249; 277; 258 |
| µs a write, in a phase of 4 s without scans | 383; 457; 403 | 344; 434; 342 |
| Worst node's write p99, ms | 9.2; 8.3; 8.3 | 8.9; 10.5; 10.2 |

**That is no gain beyond the noise.** On the busy machine, the encoding fell from 20 to 0.6 µs, but verifying took 10 µs on the leader and 2 more in the three applies. I had expected 3 in all: the table is as cold as the matcher was.
The higher p99 was outside the leader. Runs of other commits had as many such writes, so I cannot say whether this change caused it.

The next rows add the two changes of the last section. They are `--profile writes --keys 222000 --tls --writing-clients 128 --write-rate 4500` for 12 s, alternately, on the busy machine:

| Load | µs a write, before | After | Bytes a replica write, before | After |
| --- | --- | --- | --- | --- |
| Uniform | 266; 239; 285 | 219; 231; 243 | 3,695; 3,667; 3,737 | 2,476; 2,444; 2,561 |
| Zipf | 198; 219; 224 | 232; 201; 177 | 2,610; 2,636; 2,785 | 1,524; 1,681; 1,312 |
| Incompressible | 195; 220; 203 | 192; 216; 198 | 2,965; 2,619; 2,878 | 2,735; 2,932; 2,626 |
| One value in 200 has 1 MiB | 456; 419; 461; 385 | 428; 435; 396; 405 | 21,000 to 23,000 | 20,000 to 22,000 |

The writer had one shared CPU, and its median latency rose by about 0.4 ms with compressible values. That of the large values was 33, 26, 35 and 24 ms before, and 38, 28, 90 and 28 after; the third ran beside tests.

## What the first version got wrong

| Finding | Change |
| --- | --- |
| A renewal keeps the ID and drops symbols. A client that kept its table used them, so its leaders decoded those writes. No benchmark lasts the 40 minutes to show it | Responses name the table by its digest |
| Deriving the lifetime from the settings took 3 µs a write | The node does so once a second |
| A sample counted only its keys, so the benchmark got no table, and passed | The tests count the writes that stay encoded |

## The rest of the store

`dense` with one core a node and 4,500 writes/s in all. The first two columns have a million cached records. The last has three million and `--memory-limit 640MiB`, so its data is twice the cache.

| Part | With the index below | And cheaper rewrites | Larger than the cache | Estimated floor |
| --- | --- | --- | --- | --- |
| Verifying | 5.9 | 7.2 | 6.9 | 2 |
| Decoding entries, and applying them | 10.5 | 11.4 | 11.6 | 4 |
| Commit, half of it Pebble's skip list; storing the state | 10.9; 1.5 | 11.3; 1.5 | 10.0; 1.6 | 5 |
| Flushes and compactions | 5.2 | 4.6 | 16.2 | 3 |
| Segment rewrites | 19.9 | 13.8 | 19.5 | 7 |
| **Sum, of the servers' total** | 54 of 254 | 50 of 293 | 66 of 344 | 21 |

The floor assumes 0.1 µs for each cache line that must miss, and the measured system calls for the bytes that a write causes. No remaining part exceeds 6% of the total.

- **The request table** spent 7 µs at night in a map: two lookups and an insertion, each with about three misses, and later a deletion. An array of 4-byte slots that evictions do not touch takes about 2 in `dense`.
- **A rewrite** now takes the stored key of the record that a row replaces (2 µs), stops marking codes once it has all of the old file's (0.7), and skips three of four trials for the shared table (1).

| Not built | Reason |
| --- | --- |
| Loading the table's lines before decoding | Tried: 10.0 against 10.0 µs when cold |
| A polynomial checksum from one word for each code, in place of decoding | That pass takes 2.6 µs instead of 10 when cold, or about 1% of the total, for a check of 26 bits |
| Later rewrites of followers' segments | It saves a third of the rewrites, and the threshold is [set by space](later-rewrites.md) |
| An index over the log in place of the memtable | At most 20 µs, for new views, recovery and salvage |
