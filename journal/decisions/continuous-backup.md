# Continuous backup

> **Partly superseded** by [continuous-backup-on-cuts](continuous-backup-on-cuts.md). What a state holds, and the nodes' memory of written keys, are replaced.

## Problem

A mistake at noon lost the morning's writes. A round of changes every few seconds fixes that, but a day has thousands of rounds, and the reader of
chains stacks one cursor for each link: an open file and a comparison for each record and link. The store may hold at most 0.5 KB for a write of 1 KB,
and a photo record compresses to about 0.3 KB, so no record can be stored twice.

## Who merges the rounds

| Option | Outcome |
| --- | --- |
| The writer merges rounds into hours, and keeps both | Not built. It doubles the stored bytes |
| The writer merges them into files with every version, and deletes the rounds | Not built. It must read its own data, which an encrypting job should not be able to do. Deletions race with readers, free nothing under Object Lock, and end the simple fence |
| The reader fetches a range of every round for each part | Not built. For a day at 1,500 writes/s that is millions of requests of a few KB |
| **The reader merges the rounds into temporary runs** | Chosen. It reads each file once, and the writer only ever creates files. It needs room in `TMPDIR` |

A run is a sequence of change files, so the existing writer and reader of sections serve. It stores a deletion as a record of version 0, because a merged
section can both delete keys and list versions.

The first design kept only the newest section that lists what is live, since that list names every older survivor. That is wrong after a restore of
every disk: the new history uses the versions again, so a list can name a record of the base that a complete section in between had removed.
The merge therefore also keeps the newest complete section. The model test has such restores.

## One key

Each round has a Bloom filter of its hashes, at 2 bytes a write, and the intervals of its sections that list instead of deleting. An index repeats a hundred
rounds without their watermarks, so a day is 173 reads and not 17,280. It is only a cache, which keeps a kill between two files harmless.

At first the filter had only position hashes, and the reader merged every hit. A key that changes in each round, or any key of such a tag, then read the whole day.
The filter now also has the hash of the key itself, and the search goes backwards and ends at the first write.

## Rounds

- A round starts every 5 s. At 10 s, one slow failover would break the bound of 15 s.
- A commit holds pages and their watermarks together, so a resume never has pages beyond its watermarks, and needs no `resumed`. Any subset of a round's pages
  is a valid state, so a long round commits as it goes, and a job that is killed often still catches up.
- The fence is the next name. A new process commits an empty round at once; without it, its first long round would lose every race.
- The pages of a round are joined into one section. A partition has only a few changes in 5 s, and a block of its own would hardly compress.
  The blocks of the nodes are not kept, since each small file would need their symbol tables.
- `--at` is refused beyond the end of the slowest segment, because that segment could still commit an earlier time, and the answer would change.

## Costs

Eight concurrent merges took 836 to 856 open files and about 500 MiB; four take about 450 and 300 MiB, and a restore stays within the aim of twice the time for a byte.

## The servers' CPU

On busy hosts, following seemed expensive. With 256 partitions, two series of six pairs added 31% and 10%, while a profile put the pages at 2.6%. With 12, two added 9% and 8%,
and three more pairs had 445/910, 415/543 and 812/1,088 µs a write alone/followed, with a p99 of 7.1/11.6, 6.3/8.1 and 14.4/21.7 ms.

The main guess was that a round's burst of pages slows a few writes, after which the write policy batches less for seconds and leaves the single processor.
So one attempt spread a round over 1 s. It started with 2 readers instead of 8, and each waited after a page until the share of the hash space read so far was due.
A slower round never waited, nor did the first one or one after a failure. It would have added 1 s of lag.

The two builds alternated three times on an idle guest, by the method of [performance.md](../../docs/performance.md#continuous-backup):

| Partitions | Round | Alone, µs | Followed, µs | Added (range of the pairs) | p99 followed, ms | Syncs a write, followed |
| --- | --- | --- | --- | --- | --- | --- |
| 12 | Burst | 301 | 320 | 6% (1 to 12%) | 6.2 to 6.5 | 0.43 |
| 12 | Spread | 275 | 309 | 13% (7 to 24%) | 6.0 to 6.3 | 0.43 to 0.46 |
| 48 | Burst | 348 | 355 | 2% (−14 to 13%) | 6.4 to 7.0 | 0.43 to 0.48 |
| 48 | Spread | 321 | 355 | 11% (4 to 24%) | 6.4 to 7.3 | 0.42 to 0.51 |
| 256 | Burst | 411 | 470 | 14% (5 to 28%) | 7.0 to 7.6 | 0.44 to 0.53 |
| 256 | Spread | 380 | 470 | 24% (13 to 30%) | 7.1 to 7.8 | 0.44 to 0.52 |

- **Spreading gained nothing, and was dropped.** Alone, a write took 0.42 to 0.52 syncs, so on an idle host the burst hardly changes the batching. On a busy host, whose
  writes are already near the target, it still may; the builds were not compared there. Fewer readers were not measured by themselves.
- **The periods alone differ by 8 to 9% between the builds,** although they run the same server code and no job. The cause is unknown, and it is as large as the effect.
  Against only the cheaper periods, the burst adds 16, 10 and 24%.
- **A second guess, that change scans bring rewrites forward, is wrong for a current job:** its pages look up the written keys, which charges no read cost. With 48 partitions a write caused
  11 to 17 KB of rewriting either way. With 256, five of the six followed periods had 25 to 32 KB, against 10 to 14 KB alone, which is probably much of their cost.
  The followed period was always the second of a fresh cluster, so the job's first round or the age of the store may cause that. Four pairs on one cluster, on a busy host,
  had 13.1 KB followed and 13.4 KB alone. A longer series on an idle host would settle it.

## Planted bugs

The test on real processes runs two more followers, one that loses a round and one that loses every deletion, and requires that its checker rejects both. The model test
failed for each of four bugs planted in the code: a complete section ignored below a newer list, lists not applied, the newest list not read for one key, and deleted keys left out of the filter.

## Not built

- Progress while a reader merges the rounds.
- Dropping the first rounds of a running backup. It needs a record that names a merged export as the new base from some round on.
- `--at` for the other segments while one has stopped for good. Only the latest state is readable beyond its end.
- Restoring around a damaged round.
