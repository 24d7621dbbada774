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

The two builds alternated three times on an idle guest, by the method of [the section below](#measurements-continuous-backup):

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

## Measurements: continuous backup

[Measured commits](benchmark.md#measured-commits) gives the notation, and the default commit and hardware.

Three nodes on loopback and tmpfs, with photo records of 1,164 B. A tenth of the writes delete.

```sh
go test ./test/jobs -run '^$' -bench ContinuousBackup -benchtime 1x -records 100000 -rounds 1 -follow-duration 10s -backup-partitions 48
go test ./test/jobs -run '^$' -bench RestoreAfterADay -benchtime 1x -records 500000
```

**Following** 500 uniform writes/s a node over 100,000 records, at commit `89cd888`. A run measures 10 s without the job and then 10 s with it. Five ran at a time, each on
6 of the 32 vCPUs of an otherwise idle guest, with at most 0.02% stolen. Ranges are those of the runs.

| Partitions | 12 | 48 | 256 |
| --- | --- | --- | --- |
| Runs | 3 | 9 | 3 |
| Server CPU for a write, alone, µs | 301 (285 to 314) | 348 (324 to 398) | 411 (389 to 423) |
| Added by following | 6% (1 to 12%) | 2% (−14 to 13%) | 14% (5 to 28%) |
| The same, against twice as many periods alone | 11% | 6% | 19% |
| Write p99 alone, ms | 5.9 to 6.3 | 6.1 to 7.1 | 6.8 to 7.0 |
| Write p99 while followed, ms | 6.2 to 6.5 | 6.4 to 7.0 | 7.0 to 7.6 |
| Stored bytes a write | 288 to 289 | 280 to 282 | 280 to 283 |

The additional periods alone are from the runs in between, with the same server code, and were 8 to 9% cheaper. The aims of a p99 of 10 ms and of 0.5 KB for a write of 1 KB are met in every run.
That of 10% more CPU is met on average with 48 partitions, is within the noise with 12, and is missed with 256. On a host that is busy with other work, the p99 can exceed 10 ms.

**Catching up**, at commit `a7015d9`, on 4 vCPUs of a busy host. One partition has 3 million records, loaded with values of 200 B, and takes 2,500 uniform writes/s. The base lacks a minute of those.
The latest state is current after 8.1; 5.8; 5.8 s. A write then stores 295; 296; 295 B, and the lag stays within 6.2 s.

```sh
go test ./test/benchmarks -run '^$' -bench ContinuousBackupAtScale -benchtime 1x -follow-keys 3000000 -follow-partitions 1 -follow-loaded-value-size 200 -follow-write-rate 2500 -follow-duration 20s
```

**At 60 million keys**, with whole photo records and 5,000 uniform writes/s, the base lacks the 3 million writes of 10 minutes. `1ed9544e` ran once, on a guest with 32 AMD EPYC vCPUs and 18% stolen†.
The latest state is current after 55 s. A write then stores 298 B, against a target of 320, and the lag stays within 5.9 s. The servers use 4.2 cores, the writes included.
`diff` finds the last state equal to the cluster. The run takes 9 minutes and about 93 GiB of tmpfs.

```sh
TMPDIR=/dev/shm go test ./test/benchmarks -run '^$' -bench ContinuousBackupAtScale -benchtime 1x -timeout 15m -node-processors 8 -follow-keys 60000000 -follow-partitions 16 -follow-base-age 10m -follow-write-rate 5000 -follow-duration 60s
```

**Restoring** into an empty cluster, after rounds of 250 uniform writes over a base of 500,000 records and 149 MB. A day has 17,280 rounds. Each cell has the range of three runs of a development build.
The nodes shared their CPUs with other work, at a load of 80 to 900 on 32 cores, so the times are less reliable than the bytes, the memory and the open files.

| Rounds | 1,728 | 8,640 | 17,280 |
| --- | --- | --- | --- |
| Stored with the base, MB | 277 | 790 | 1,431 |
| A key that every round changes, s | 0.17 | 0.17 to 0.23 | 0.36 to 0.40 |
| The key with the oldest value, s | 0.13 to 0.19 | 0.32 to 0.62 | 0.76 to 0.82 |
| Everything, s | 5.9 to 7.0 | 8.6 to 9.5 | 22 to 28 |
| Its time for a byte, over that of the base alone just before | 1.35 to 1.51 | 0.79 to 1.25 | 1.22 to 1.45 |
| Its peak RSS, MiB | 274 to 308 | 292 to 297 | 302 to 314 |
| Its peak of open files | 439 | 458 | 461 |

The rounds are a thirtieth of those of three nodes at the rate above; larger ones, and a bucket, have not been measured. The time for one key grows with the indexes, which take 2 bytes a write.
Under node failures, splits, moves and killed jobs, the greatest lag of 20 restored states was 4.9 to 5.1 s in four runs of `TestContinuousBackupRestoresAnyTimeUnderFaults`.
