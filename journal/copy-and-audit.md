# Copy over a long link, audit lookups, and the memory of the jobs

## Copy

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

A repeat pass is bound by its window: 32 pages each 80 ms are at most 400,000 records a second. More
workers should raise that, at about 6 MiB each. Writes cross the link uncompressed.

## Audit

Point reads suit a few holds, and a full scan suits many, but the audit does not know the cluster's
size. So it merges the holds and the baseline into an ordered stream of held keys, and starts each page
at the first key that is unresolved. A page doubles while at least one record in 64 is held, and halves
otherwise. A tag with several held keys is read between them and no further.

## Memory

`BenchmarkMemory`, peak resident MiB, one run each. Its times are from a heavily loaded machine.

| Command | 100,000 records | 1,000,000 records |
| --- | --- | --- |
| `import` of JSON Lines | 92 | 98 |
| `import` of an export | 118 | 124 |
| `export` | 84 | 114 |
| `verify` | 45 | 49 |
| `diff` | 59 | 73 |
| `audit` of one prefix | 68 | 93 |
| `copy` | 163 | 233 |
| `audit` with a hold for each key | 86 | 507, in 14 s |

Every buffer is bounded by the worker count, but the smaller run is too short to fill them all, so
some rows still rise by up to 43%. No larger size was measured. `copy` first took 235 and 458 MiB; it
now collects garbage at 30% of heap growth, and reads digests. Holds stay in memory, at about 470
bytes each.
