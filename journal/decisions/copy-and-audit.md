# Copy over a long link, audit lookups, and the memory of the jobs

## Copy, first version

A worker reads a source page of 1 MiB, reads the same interval of the destination, and writes what
differs: two round trips. Thirty-two workers keep enough in flight without a window of their own.

`BenchmarkCopyOverDelay`: 500,000 records; both clusters, the copy and a loopback delay proxy share eight
cores; tmpfs. Thousands of records a second, median and range of three runs.

| Pass | No delay | 80 ms round trip | Share | Link bytes a record |
| --- | --- | --- | --- | --- |
| First | 80 (71–86) | 68 (66–68) | 85% | 972 |
| Repeat, comparing values | 118 (112–451) | 179 (158–184) | | 937 |
| Repeat, comparing digests (kept) | 633 (539–759) | 274 (274–294) | 43% | 87 |

The first version read the destination's values back, on the guess that compressed blocks would make
that cheap. Freshly copied records are still uncompressed rows, so a repeat pass moved as many bytes
as the first. Pages now have a digest option. It uses SHA-256 because users choose the values, and a
crafted collision of a faster hash would hide a change. The middle row also predates the fix in
`log-rewrite-collapse.md`, so only its bytes compare cleanly.

That repeat pass was bound by its window: 32 pages each 80 ms are at most 400,000 records a second.

## Copy with compressed runs

More workers would have cost about 6 MiB each. Instead, a source page becomes a run of compressed
blocks at once, and waits for the link at 0.5 MiB. Up to 128 wait at a time. If the destination has
nothing in the interval, the run is sent as it is; otherwise it is decoded, and a second run takes what differs.

Five cores, tmpfs, a new client for each pass. Thousands of records a second, three runs; the first
two rows of each pass alternated.

| Pass | No delay | 80 ms round trip | Share of the medians | Link bytes a record |
| --- | --- | --- | --- | --- |
| First, 32 decoded pages; 1,000,000 records | 94; 81; 93 | 78; 68; 86 | 84% | 974 |
| First, runs | 285; 291; 350 | 221; 257; 232 | 80% | 344 |
| First, runs; 3,000,000 records | 290; 300; 287 | 272; 241; 243 | 84% | 349 |
| Repeat, 32 decoded pages; 1,000,000 records | 1,031; 781; 962 | 283; 288; 291 | 30% | 87 |
| Repeat, runs | 784; 1,097; 1,054 | 568; 656; 694 | 62% | 87 |
| Repeat, runs; 3,000,000 records | 931; 1,135; 949 | 845; 884; 867 | 91% | 87 |

Connecting takes about six round trips, which is half of a local pass of a million records.

## A slow link

A proxy with a bandwidth limit showed a fault that delay alone had hidden. The client sends a write
that is unanswered after 1 s to the other replicas too. With 32 MiB queued, that was every write: at
100 Mbit/s a record crossed the link 3.8 times, and at 10 Mbit/s the copy failed with a timeout. So
imports and copies now limit their bytes in flight. First pass over 80 ms, one run each:

| Rule for the window | 100 Mbit/s, 300,000 records: records/s | Bytes a record, of 317 |
| --- | --- | --- |
| Fixed at 32 MiB | 10,200 | 1,200 |
| Bytes in flight × target latency ÷ latency | 30,100 | 383: a write on an idle connection overstates the link |
| Completed bytes, decaying over the target latency | 36,000 | 316, but slow to fill a long, fast link |
| The same, without decay whenever a write was fast | 30,400 | 379 |

The kept rule is the third, with no decay until writes first queue. Alternating with no window, at
100 Mbit/s and 100,000 records, it gave 28,300, 28,100 and 28,300 records/s with 342 bytes a record, against
23,800, 24,300 and 25,700 with 404 to 433. That is 77% of the link in a pass of 3.5 s, connecting included.

Admitting a write whenever the window was not yet full still gave 1,148 bytes a record at 10 Mbit/s. A write
must now fit: 377 bytes, and 88% of the link, in one shorter run. The other figures predate that change. A link
on which one run takes over a second still carries copies.

## Audit

Point reads suit a few holds, and a full scan suits many, but the audit does not know the cluster's
size. So it merges the holds and the baseline into an ordered stream of held keys, and starts each page
at the first key that is unresolved. A page doubles while at least one record in 64 is held, and halves
otherwise. A tag with several held keys is read between them and no further.

## Memory

Peak memory rose by up to 43% from 100,000 to 1,000,000 records, and rose further at 10,000,000. The
collector's trace showed a live heap that stopped growing, so nothing leaked. Three bounded things
filled slowly: the collector's allowance of 100%, which a job that allocates little takes minutes to use;
the client's 64 MiB of idle buffers; and the window of a copy, which is larger than the smallest data set.
Jobs now collect at 20% and keep 12 MiB idle. A copy sizes its window from the time of its first
request to each cluster, so only a long link costs memory.

Peak resident MiB at 100,000, 1,000,000 and 10,000,000 records, one run each, after overwrites of 5%:

| Command | Before | After |
| --- | --- | --- |
| `export` | 82; 84; 112 | 80; 89; 95 |
| `verify` | 46; 50; 52 | 46; 47; 48 |
| `diff` | 66; 65; 82 | 62; 63; 67 |
| `audit` of one prefix | 73; 93; 98 | 64; 70; 76 |
| `copy`, local | 217; 345; 402 | 105; 106; 116 |
| `import` of an export | 80; 84; 95 | 59; 61; 65 |
| `import` of JSON Lines (`BenchmarkMemory`) | 85; 99; 119 | 74; 77; not run |

The first two changes alone left `copy` at 168, 265 and 312, which is also about what a long link needs. The
extra collections raised the CPU of an import by about half, and did not lower its rate. Holds stay in
memory: an audit of a million took 7 s and 358 MiB.

## Measurements: import and audit

[Measured commits](benchmark.md#measured-commits) gives the notation, and the default commit and hardware.

500,000 records of about 150 bytes against `telwick dev` with 8 partitions, with the job on 2 of 32 cores at a load average of 55 to 77 from other work.
CPU seconds of the job, as the median of 3 to 7 runs that alternate with the last release.

| Job | `195fd36` | `9b9d49d` |
| --- | --- | --- |
| `import` of an export into an empty cluster; CPU of the nodes | 0.30; 1.94 | 0.33; 2.00 |
| `import --delete` of that export, with nothing to change; CPU of the nodes | | 0.78; 0.73 |
| Checking and reading CSV with a key and a value, of which `--prefix` selects none | 1.79 | 1.75 |
| The same for a directory of JSON with `.crc` files, with `--key-field` | 1.34 | 1.29 |
| `audit` of 500,000 key holds, without a baseline | 3.17 | 2.04 |
| The same against a baseline, with values | 4.56 | 2.81 |
| `import` or `audit` of 3 rows | 0.04; 0.03 | 0.04; 0.03 |

An audit of 4,000,000 holds peaks at 935 MiB. A larger file is refused after 4 s and 350 MiB.
