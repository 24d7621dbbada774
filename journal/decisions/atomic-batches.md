# Atomic batches, conditions and adds

## Problem

A photo service on 0.3.0 kept a record, two index entries and a quota under each user's tag. Ten kills of it left 38 photos in two albums, 24 in no index and 58 wrong quotas.
Its backfill by `Batch` lost 487 and 534 acknowledged edits in two runs. A conditional put for each record lost none, and raised users' put p99 from 4 ms to 84 and 252 ms.
A counter by conditional puts reached 798 updates/s with one writer and 287 with 64, against 24,000 plain puts of that key. These runs shared 3 vCPUs with other work.

## Scope

| Option | Result |
| --- | --- |
| Two-phase commit across tags | Not built. Every get and page would resolve pending writes, which ends the sending of unread blocks. Two commits in sequence exceed 10 ms, and a recovery of one partition would break atomicity in others |
| **One tag, in one log entry** | Chosen. A request already applied in one entry, so it only lacked evaluation before the first write |

## A retry across a split

The client divides a plain request when it learns of a split. An atomic one must stay whole, and an earlier attempt may have applied.

| Option | Problem |
| --- | --- |
| The client refuses once its routes divide the keys | After a lost reply it can only say "outcome unknown", although both sides have the result |
| The leader refuses before the log | It does not see the deduplication table, so the same |
| **Send it to the owner of its first key, which decides as it applies** | Chosen. It searches the inherited table, checks that the request cannot have been evicted, and only then answers `not_atomic`. Partitions only shrink, so that holds for every attempt. A refusal costs a log entry |

A divided tag refuses every batch of several keys, even one that lies on one side. Otherwise an application would fail on some keys only.

The table keeps the sums, so a retry gets the same ones. Such a record weighs 3 and more, because its message takes several times the memory of a plain record.
Leaving the sums out of snapshots is found by two directed tests, and by none of 32 seeds of the simulation, which is why it is not a planted bug.

## Release 0.3.0

Its nodes ignore unknown fields, and would store an empty value for an add. The client checks the feature level for a clear error, and uses the method of encoded writes, which they do not serve.
`not_atomic` is `FAILED_PRECONDITION` with a flag, because its clients retry every new code. Its gateways already refuse unknown fields.

## The interface

- `Add` is a pointer. With an integer, a difference of 0 would have been a put of an empty value.
- `IfVersion` of 0 is no condition in Go. The gateways turn an explicit 0 into a version that no record has, as for a put.
- "The last mutation of a key wins" would drop one of two adds, or drop a put for a condition that then fails. Such a batch is refused.
- A gRPC batch with failed conditions succeeds. Its 10,000 versions would not fit in a status, of which common clients accept 8 KiB.
- Salvage without a partition's state replays the log over files that may include it. That is harmless for puts, and made 14 of an add of 7. It now skips adds to stored records.

## Conditions as bulk work

A prototype that only passed `IfVersion` had a p99 of 122 ms. The size rule for bulk writes does not see reads, and later writes of a partition wait for them.
These are users' put p99 in ms, and thousands of records/s, of `BenchmarkConditionalBackfill` on 4 CPUs of a busy Xeon guest. Without a backfill, p99 was 5.8 to 13.6 ms.

| Change | 1 KB, batches of 1,000 | 1 KB, batches of 100 | 20 B, batches of 1,000 |
| --- | --- | --- | --- |
| Bulk from 128 KiB on | 6.1 at 35 | **12.8** at 90 | **570** at 26 |
| Also from 32 reads on, each counting as 1 KiB | 7.7 at 15; 6.2 at 32 | 6.0 at 23; 7.1 at 24 | **162** at 5.9; **14.7** at 5.6; **11.8** at 6.3 |
| A block stays decoded between the reads of an entry | | | 5.6 at 40; 6.3 at 23; 6.3 at 35 |

Even at the lowest admission rate, 62% of a node's CPU went to decoding the whole key column of a block for each condition, about 40 µs for small records. A request's keys are adjacent, so they now share that.

`Commit` shares no request with other callers. The leader's entries batch them well enough that a merging `Add` call was not needed.
On an idle 32-core EPYC guest, its adds were as fast as merged puts of distinct keys: 24 to 26 thousand a second against 22 to 24. So were those through gateways, on 4 CPUs.

Through gateways, the counter is bound by the gateway's CPU for each call. Profiles showed two avoidable parts. These are five alternating runs of 50,000 adds on 4 vCPUs of a busy machine, where the unchanged Go path varied from 61 to 82 µs:

| Interface | Cause | Change | Server µs an add, before | After |
| --- | --- | --- | --- | --- |
| HTTP | Each body got a new read buffer of 16 KiB, whose first use took 14% of the profile | A pool | 201, 202, 204, 187, 194 | 181, 175, 179, 166, 159 |
| gRPC | The stack of each call's goroutine grew twice, with many frames: 14% | It grows once, at the start: 5% | 169, 164, 149, 165, 128 | 165, 131, 143, 148, 138 |

gRPC's `NumStreamWorkers` was not tried: it keeps idle goroutines on every node, and a scan would occupy one.

## Cost for plain puts

`5a32ddf0` without and with only this work, alternately, on that guest. Every difference lies within the spread of the runs.

| | Without | With |
| --- | --- | --- |
| Puts/s of one caller | 854; 1,271; 1,135 | 1,011; 987; 1,064 |
| Thousand puts/s of 64 callers | 19.9; 22.9; 23.0 | 24.0; 21.7; 23.8 |
| Server µs for a write at 1,500/s | 279; 274; 258 | 285; 290; 259 |
| Allocations for it | 82.6; 81.3; 81.9 | 81.2; 80.9; 81.3 |

## Measurements: atomic batches

[Measured commits](benchmark.md#measured-commits) gives the notation, and the default commit and hardware.

These are ranges over three runs of `-bench AtomicBatches -benchtime 500ms` and `-bench ConditionalBackfill -benchtime 1x` in `test/benchmarks`, with a development build and 3 nodes on a 32-core AMD EPYC guest.

| | Go | gRPC | HTTP |
| --- | --- | --- | --- |
| Median latency of 4 keys, relative to one put | 1.11–1.13 | 1.10–1.14 | 1.16–1.21 |
| Thousand adds/s to one counter, 64 callers | 24.1–26.3 | **13.7**–16.5 | **14.5**–16.4 |

**Missed target:** through gateways, two of three runs stayed below 15,000 adds/s.

Conditional backfills of 200,000 cached records ran at 8,800–35,000 records/s. Beside them, 1,500 puts/s had a p99 of 6.5–8.8 ms, against 6.3–6.8 without.
