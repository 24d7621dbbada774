# Change scans

> **Partly superseded** by [exports-as-cuts](exports-as-cuts.md). Exports have no catch-up any more.

## Problem

Every backup sent all records again, a cut-over stopped writes for three scans, and an export lost records that moved between keys while it ran.
Changed records are easy to find by their versions. Deletions are not: a marker has no version, and a rewrite drops it.

## Where a node keeps what it knows

| Option | Outcome |
| --- | --- |
| Each segment stores its largest version and its newest dropped deletion; markers get versions | Not built. A segment can span partitions with unrelated counters. Deltas are in key order, so a poll twice a second would read all of them. The purge drops every marker before the next night anyway. It would change the segment, delta and snapshot formats, and be unknown for older data |
| **Each replica keeps its last written keys in memory; any older watermark searches the key sections** | Chosen. No stored format changes, and a replica that knows nothing is only slower. It costs a write one copy of its key, and a replica 16 KiB, or 256 KiB while it is followed |

So a page beyond that memory costs a search of versions even while the markers still exist. The search decodes no key of an unchanged record of a symbol
block. It does bring whole blocks into the page cache, since a key section for each 20 KB would take far more disk operations; a cold increment saves no disk reads.

## Proving what is gone

| Option | Outcome |
| --- | --- |
| Digests that the client compares with its base | An increment would have to download its whole chain |
| The unchanged keys | Chosen for the public interfaces and for `copy`, whose destination has other versions |
| The unchanged versions | Chosen for exports. A partition never gives one version to two keys, and sorted differences take about a byte each. A reader also finds out if its base lacks a listed version |

A complete page is a valid answer to every request. That one rule covers untrusted watermarks, nodes of the first release, which ignore the request, and
intervals where most records have changed. The first release marks a recovery only by adding 2⁴⁰ to the counter, so half that distance is not trusted either.

## A restore of every disk

A restored partition uses its versions and its Raft terms again, and looks restarted.

| Option | Outcome |
| --- | --- |
| A digest of the unchanged records in each page | Not built. Versions are reused, so it must cover values, which the node would have to read, and an increment would download its chain |
| A random ID of each process or leadership | Not built. Every restart would void every chain |
| **A list of branches in each replica** | Chosen. The first write of a term opens a branch, whose ID hashes that request's random client ID, its sequence and the entry's time. The next term closes it at the version counter |

A restore ends every leader, so it cuts a branch short or removes it. A watermark has a head, a branch and a version, and is trusted only if the replica's branch reaches that version.
Replicas derive the list from entries that they apply anyway, store it only when it changes, and pass it on in snapshots and splits. No entry's effect and no replica
checksum depends on it. A replica that comes from the first release starts its own list at its last write, so until the next term it may distrust its peers' watermarks.

The lower bound of a watermark was not enough, because a holder can have later writes, in four ways:

- A page can reflect writes that followed its barrier. So the head is taken after the read.
- Joined pages keep the lowest version. They also keep the highest head, and join only within one branch.
- A base's catch-up has later puts. A chain no longer applies it, since the increment repeats those that survive.
- A killed copy has applied pages after its checkpoint. It resumes with unbounded heads, which only an open branch contains. Saving a checkpoint before
  each page would avoid the full read after a change of leader, at a sync for each page.

## The catch-up

It applies puts only. With deletions, a record that moves during the catch-up is lost just as it was during the pass. It must also start after the whole pass,
so the last process of a segmented export runs it for the whole order; a catch-up for each segment would miss moves between segments. The next increment
starts from the watermarks of the pass. Without the catch-up, its test lost 84 and 31 of 3,000 records.

The first version lost the watermarks of merged files, so a slow export of a quiet cluster stored everything twice. Tests that count files found it.

## Read-only

A setting that nodes enforce binds no node that is cut off and leads later. Each partition therefore commits the mode in its descriptor, and rejects writes
when it applies them. Pages carry the mode, so a following copy ends after one round in which every page was read-only.

## Planted bugs

| What was planted | Tests that fail | Simulation seeds that fail |
| --- | --- | --- |
| The recent keys omit a quarter of the deletions | `TestChainOfIncrementsRestoresEachNightUnderFaults`, `TestFollowingCopyEndsWithEveryAcknowledgedWrite`, `TestPromises` | 17 of 40 |
| The client takes the watermark after the page | `TestChainOfIncrementsRestoresEachNightUnderFaults` | 18 of 40 |
| A watermark is trusted across a recovery | `TestIncrementAfterALossOfWritesEqualsTheCluster` | 0 of 40 |

## Costs

Three nodes and 12 partitions on loopback, with cached data, on a shared machine at a load of 60 to 120 on 32 cores. Trust the bytes more than the times.

`BenchmarkIncrement` with 500,000 photo records; a tenth of the writes are deletes. Each cell is the increment's share of a full export, which took
about 150 MB and 0.3 s of server CPU, over six runs.

| Writes, as a share of the keys | Stored bytes | Wire bytes | Server CPU | Time |
| --- | --- | --- | --- | --- |
| None | Under 0.01% | Under 0.001% | 6 to 9% | 6 to 21% |
| 1% | 1.0% | 2.8 to 2.9% | 6 to 16% | 10 to 27% |
| 10% | 10% | 27 to 28% | 116 to 197% | 60 to 93% |
| 30% | 27% | 76 to 78% | 111 to 139% | 48 to 115% |
| 100% | 100% | 100% | 99 to 151% | 92 to 146% |

Without changes, the CPU is 15 to 24 ms, idle nodes included, and the same at 300,000 records. Changed records travel uncompressed, which explains the
wire bytes and probably the CPU at 10%. Copying them into symbol blocks has not been tried.

`BenchmarkFollow`, at 1,500 writes/s, with a round trip of 80 ms to the destination, which shares the source's disk:

| Keys | Median lag | Greatest lag | Pause of the cut-over | Write p99 alone | Write p99 while followed |
| --- | --- | --- | --- | --- | --- |
| 1 million, of 100 B; three runs | 0.41, 0.49, 0.49 s | 0.60, 2.58, 2.50 s | 0.61, 0.90, 0.61 s | 168, 21, 158 ms | 215, 35, 122 ms |
| 10 million, of 16 B; one run | 0.49 s | 0.59 s | 0.71 s | 11 ms | 18 ms |

That machine could not show a write p99 of 10 ms even without the copy.

## Faults that a comparison with a model found

- A node of the first release that joined after `read-only on` received a replica. It applied a put that the others had refused, served
  that value as leader, and acknowledged another put. Refusing only its promotion would leave a diverged learner, which an upgrade would
  make promotable. So the sender of a snapshot refuses that node, and the move is rolled back.
- `export --base` exited 0 on a chain that lacked a data file. It now compares one listing for each link; checksums would read the whole chain.
- After a restore of every disk that lost 40 puts, and 200 new puts, an increment had the 40 lost keys and lacked 40 new ones, and
  `verify` passed. The new history reuses the versions, so a watermark now has a [head](#a-restore-of-every-disk).
