# Encoding the values of delta rows

> **Partly superseded** by [encode-once](encode-once.md). The worker and the sealed batches are gone.

## Problem

Delta rows were raw. Every page encoded them again, then the rewrite did, and Pebble flushed and compacted 1 KB for a value that takes 280 B in a block.
With the log, a node wrote 7.8 KB for each applied 1 KB. The cost of a raw row in a page also kept the rewrite threshold low.
[Clean pages](clean-pages.md) had left rows raw for two reasons: 3 µs on the write path, and a row's dependence on a table.

## Choice

Each replica encodes a value once, with the table of its segment's file, after the write is answered and before it is committed to the store.
The [storage format](../../docs/storage-format.md#encoded-rows) has the details. A row may always stay raw, so no read or write waits for the encoder, and nothing is migrated.

| Question | Answer | Rejected |
| --- | --- | --- |
| Where are the symbols? | In the row's epoch, and only those that its rows use. They commit with the rows and are deleted with them | The file's table: a rewrite drops the symbols that only newer rows use. A whole table for each epoch: it would carry the substrings of erased values forward for ever |
| Who encodes? | One background worker, in the scheduler's class of rewrites | The event loop. In an earlier prototype that raised the writes over 10 ms from 1.6 to 3.1% |
| What if symbols are damaged? | Those of the block files replace them. The epoch's rows are then always decoded, since only that detects a missing symbol | Failing the store for a table of some KiB |

## Gain, by itself

Both columns have the same rewrite policy and key filters: "raw" is the same commit with the encoder disabled.

`BenchmarkAging` at `3426d95`, with `-aging-records 5000000 -aging-memory 128`, on tmpfs. The two ran side by side, each on one CPU of a loaded 32-vCPU EPYC guest. Bytes exclude the log.

| For each applied write | Raw | Encoded |
| --- | --- | --- |
| CPU in µs, three runs | 25.8, 26.4, 26.0 | 18.1, 19.0, 20.2 |
| Of the first run: apply; pages; rewrites | 2.7; 8.8; 7.3 | 7.8; 3.9; 3.7 |
| Bytes, three runs | 2,997, 3,023, 3,032 | 1,755, 1,745, 1,757 |
| Of the first run: flush; compaction; rewrites | 989; 699; 1,309 | 321; 311; 1,122 |
| Mean disk space over that after the load | 1.42 | 1.27 |
| `-aging-zipf`, one run: µs; bytes | 14.9; 1,636 | **15.0**; 868 |
| `-aging-random`, 2 million records, one run: µs; bytes | 21.9; 6,023 | 20.3; 5,874 |

**Skewed writes save no CPU in this benchmark:** the values of a hot key are encoded and then overwritten before any page reads them. Its batches have 4 writes, whereas a server
encodes only the last write of a key in a tick. Incompressible values have no table, so their two runs differ only by noise.

The log adds the 1 KB, and up to 4 KiB of padding for each sync, which is about 0.3 KB a write at the `dense` rates. That makes about 3.1 KB in a steady state.

## Encoding at the leader

`fdb7176` encodes a value before it enters the log, and logs the table once a term. Followers store the codes, and their files adopt the leader's table. Its tables are only in
memory, so it is a best case: it pays nothing for restarts, snapshots or erasure.

The three variants ran side by side on a 32-vCPU EPYC guest that ran nothing else, on 10 CPUs each, which rotated in three rounds. They shared one disk. Every run was exact.

```sh
telwick bench nightly --profile dense --keys 1200000 --age-share 0.8 --change-interval 0 --warm-up-duration 4s --write-only-duration 8s --duration 22s --settle-timeout 14s
```

| | Raw | On each replica | At the leader |
| --- | --- | --- | --- |
| Thousand records per server CPU-second | 63.5, 76.8, 81.5 | 84.6, 95.0, 95.5 | 90.6, 100.3, 98.6 |
| Bytes for each replica write, with the log | 3,587, 3,558, 3,476 | 2,350, 2,400, 2,276 | 1,627, 1,778, 1,847 |
| Write p50, ms | 5.0, 4.2, 4.2 | 4.8, 4.1, 4.2 | 5.3, 4.6, 4.5 |
| Worst node's write p99, ms | 15.4, 13.6, 84.5 | 16.1, 15.2, 12.7 | 18.2, 46.8, 36.6 |
| Peak RSS, MiB | 585, 549, 553 | 506, 515, 503 | 468, 462, 443 |

The phase is shorter than a cycle of rewrites, so its bytes are below those of a steady state. Nine servers on one disk also make the p99 noisy.

**Encoding stays on the replicas, and `c32d967` removes the prototype.** The leader gains 3 to 7% of CPU and 0.6 KB a write, and its latency was worse in every round. A real version would also need a
dictionary in each partition's replicated state: in snapshots, splits, recoveries and salvage, and reset on a timer so that symbols are erased. A snapshot could then no longer omit every dead
value's symbols. It is worth another look if a disk's write rate or endurance becomes the limit.

## What the first version got wrong

| Finding | Cause | Change |
| --- | --- | --- |
| After ageing by unpaced batches, 1.16 of 1.79 million rows were raw | A batch outgrew its bound of 128 KiB while it waited for the worker, and committed at once | A full batch is sealed with its state, and commits when its rows are ready |
| 40% of the encoding ran on the event loop | Each get committed its partition's batch | A get of one key commits only if that key is pending |
| A value took 15 µs in a server, and 4 µs in the benchmark | The matcher's 0.4 MB leave the caches between batches, and its loads depend on each other | It is read in order first |

Medians of 61 repetitions, in µs a value, after 64 MiB of other memory was written:

| Values in a batch | 1 | 4 | 40 | 200 |
| --- | --- | --- | --- | --- |
| Without the prefetch | 30.3 | 21.1 | 9.9 | 3.4 |
| With it | 16.4 | 6.7 | 3.0 | 2.6 |

With warm caches it costs 3 µs a batch. The first two changes together gave 46,800 records per CPU-second instead of 42,900, in one run each on a saturated 8-vCPU machine
with up to 9% of stolen time, which shows no more than a direction.

## Not done

- **Rows of snapshots stay raw.** Encoding them on receipt would slow a repair, and a follower's rewrite encodes them once anyway. The cache of encoded values therefore stays, for them and for feature level 0.
- Encoding is still the largest single cost: a fifth of the benchmark's CPU.

## Tests

Half of the runs of the storage model test start with symbol blocks, and a tenth of the simulation's rows are encoded. Each of these planted bugs failed the simulation:

| Planted bug | Failed seeds of 64 |
| --- | --- |
| A condition does not see sealed batches | 17 |
| A get does not see them | 16 |
| A start loads only the current epoch's symbols | 2 |
