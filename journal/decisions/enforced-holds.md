# Enforced legal holds

## Problem

`audit` found a deleted record of a legal hold the next night, when the erasure might already have removed it from every disk. Nothing refused the delete.
[Legal holds](../../docs/holds.md) has the behavior, and this entry the reasons.

## How a write is refused

| Option | Result |
| --- | --- |
| Treat a held put as a failed condition | A batch of release 0.3.0 counts that as a skipped mutation, and reports success |
| A result for each mutation | It changes the deduplication record, and old clients ignore the new field |
| **Refuse the whole request, and name the held mutations** | Chosen. Old clients already turn that response, which a copy's lock sends, into `permission_denied` |

A new client sends the other mutations again, so a batch with a held key costs one more round trip. A refusal stores nothing.
If an earlier attempt went unanswered, it may have preceded the hold, so the client reports an unknown outcome instead.

## The table

The table of a copy's locks is rewritten whole for each change, and has 8,192 entries at most. That would not do for a million holds.
A partition keeps its holds in immutable sorted chunks of 4 KiB, and each chunk is a metadata record that is named by its content. A change writes only the chunks that differ.
A pin shares the chunks, so a cut costs nothing, and a snapshot sends them after its header. The whole table is in memory, so that judging a mutation never reads the disk on the node's loop.

That takes 48 to 50 bytes a hold in each replica. A node refuses new holds above an eighth of `--memory`. With 256 MiB it accepted 671,744 and peaked at 173 MiB, and with 512 MiB a million and 300 MiB.

## The filter

The first filter was a Bloom filter of tag hashes in each chunk. A lookup took 370 ns in a microbenchmark, but it could not reject a key whose *tag* has a hold, which is what a user under a hold writes all day.
It now is one flat filter of whole keys for each replica. These are the servers' CPU time with a million holds over that without, on 4 busy CPUs, for keys between held ones:

| Filter | 1 caller | 64 callers | Batches of 1,000 |
| --- | --- | --- | --- |
| Of tags, in each chunk | 1.17 | 1.34 | 2.34 |
| Of keys, flat | 1.04 | 1.11 | 1.29 |

Those runs were noisy: the load average was 17 to 50. In a profile of the batches, the check took 78 of 7,821 samples. [On 32 vCPUs](#measurements-legal-holds), the medians were 0.96, 1.13 and 1.17, so the last two miss the target of 1.05.

Profiles of both clusters, 24 s on each node of a busy machine, show two costs between held keys. Those runs had ratios of 1.04 and 1.02.

| Share of the servers' CPU | 64 callers | Batches |
| --- | --- | --- |
| The check, mostly the cache miss on the filter's word | 1.0% | 2.2% |
| Pebble's compactions, with and without holds | 2.8%, 1.4% | 8.4%, 7.1% |

The chunks lie between metadata that every flush changes, so compactions probably rewrite them. Giving them their own key range would change the stored format for about 1.4%, and was not done.
Together that is under 4%. The rest of the earlier excess did not appear again. The benchmark compares two different clusters, and its ratios for tags without holds, where the filter does the same work, range from 0.84 to 1.32.

## Jobs

- **An export** reads a part's holds as of its cut, beside the scan. It releases no interval of the cut until their file is committed. It retries an unavailable partition for as long as the scan runs.
- **A continuous backup and a following copy** compare an additive digest, which no split changes, and list holds only when it differs. The backup then rewrites the segment's whole file: 709 KB for a million holds of one tag.
- **An import and a copy** add holds after the records, because the holds would refuse those. If the source has removed a hold and added it again, a copy [suspends](../bugs/copy-drops-legal-holds.md) the carried one, writes the records, and renews it, under its lock.
  It tells that by the hold's **generation**, which costs 4 bytes. Before that, a following copy removed any carried hold that refused it, and a one-time copy stayed locked.
  A refusal alone proves nothing: the destination may have created the key under a carried prefix, and a copy must not overwrite that.
- **An export with holds has format version 5,** so that release 0.3.0 refuses it and does not drop them silently. One without keeps its version.
- **`salvage`** at first had no holds, so a cluster that was rebuilt from its disks lost them silently. It now takes them from each replica's state after its log, and from retained spans.
- **`audit`** counts `not_enforced` as a finding only if the cluster or the baseline has a hold, or with `--require-enforced`. Otherwise every nightly audit would fail after the upgrade.

The restore drill imports into the same cluster each time, so the holds of one drill refused the next. Its script now removes them first.

## Simulation

64 seeds added 784 holds, had 6,723 writes and 1,458 runs refused, and read held keys again 42,248 times. Each planted bug ran with 32 seeds:

| Planted bug | Seeds that found it |
| --- | --- |
| The right side of a split loses its holds | 29 |
| A snapshot loses them | 15 |
| A restart loses them | 25 |
| A run ignores them | 28 |

## Not done

- Without a replica's state, `salvage` has only the holds in its log, and can replay a write that another hold refused. It reports that. Chunks from the raw tables would include removed holds, which would refuse acknowledged writes.
- A move can take a node past the memory limit for holds, which only refuses new ones.

## Measurements: legal holds

[Measured commits](benchmark.md#measured-commits) gives the notation, and the default commit and hardware.

`-bench WritesBesideHolds` and `-bench HoldLifecycle` in `test/benchmarks` use a million holds and 3 nodes. The table is of `38c0dd9e`, on an AMD EPYC guest with 32 vCPUs, whose host was busy during the first run.

| A write to another key, relative to no holds | 1 caller | 64 callers | Batches |
| --- | --- | --- | --- |
| Server CPU, in a tag without holds | 0.84†; 0.96; **1.32** | 1.05†; **1.07**; 0.96 | 0.99†; 1.04; 0.89 |
| Server CPU, between held keys | 0.96†; 0.98; 0.90 | **1.13†; 1.13; 1.14** | **1.17†; 1.07; 1.20** |
| Time, in a tag without holds | 0.88†; 0.98; **1.07** | 1.02†; 1.03; 1.00 | 0.99†; 1.03; 1.04 |
| Time, between held keys | 1.04†; 0.99; 0.93 | 1.03†; 1.04; **1.06** | 0.89†; 0.99; 0.96 |

**Missed target:** the bold ratios exceed 1.05. Between held keys, the CPU of 64 callers and of batches does so in every run.
With a development build on 4 very busy CPUs, adding the holds took 10 s, at a put p99 of 69 ms.
