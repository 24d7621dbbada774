# Listing, merging and pruning backups

## Problem

The only advice on retention was to expire the exports of a chain together. A base is found by the digest of its manifest, under any name, so
no script that deletes by age or by name is safe. No key could be erased from a backup, and nothing told how old the newest restorable state was.

## Prune

| Question | Chosen | Not chosen |
| --- | --- | --- |
| What does `--keep` cover? | The states that ended within it, and the newest of each cluster | Also the last state before the period. The period would then be no bound on how long a deleted record stays |
| How is a kill survived? | An empty marker file; then checkpoints, the manifest, the data files and the marker, and each increment before its base | Renaming the directory, which a bucket cannot do. Deleting the manifest first without a marker: the remains look like an export that has lost its manifest, which must stay |
| An export that starts meanwhile | The prune marks and then searches again. The export writes its first checkpoint and then looks for markers. One sees the other | A lock of the root: an export does not know the root, and a bucket has no lock. A second search alone leaves the time between it and the deletion |
| An increment whose base is missing | Every earlier export of its cluster stays, because the missing link may be in cold storage and need any of them | Deleting it as useless |
| An unreadable header | The manifest's copy; then the magic of the smallest data file, which tells a full export. If it may still be an increment, nothing is deleted | Refusing at every unreadable manifest, which would let another program's `manifest.json` stop all pruning |
| Is an export restorable? | Manifests and file sizes | Checksums, which would download every kept chain at each run. The runbook verifies each export once |
| Is an unfinished export running? | It is if it could be resumed by default, or if its names change during 15 s. A continuous backup is watched in the same way | Modification times, which a copy resets |
| When does a continuous backup replace an export? | Once its slowest segment has every write up to that export's end | By its last round: one that is catching up would displace a newer export |

A wrong guess: the first version called an export broken if its manifest differed from the copy. `verify` and `import` accept such an export, so `list` contradicted them.

The kill test stops a prune before each change of the store in turn, checks every state, and then runs it again. It catches two planted bugs: a needed
base that is dropped from the plan, and bases that are deleted before their increments. It passed once on SeaweedFS too, where it is too slow to run each time.

## Merge

- **The catch-up stays a catch-up.** Folding it into the data files would give a base with writes that no watermark's head covers. After a restore of every disk
  that lost just those writes, the next increment would keep them.
- **An erased key voids a watermark.** The cluster would report it as unchanged, and the increment would lack it or fail its count of unchanged versions.
  A gap around the key itself would put the key into the manifest, and 4 million gaps exceed the manifest's limit. So the gap is one of 65,536 fixed cells.
  Bounds of partitions and pages can also hold a key, so their cells lose their watermarks too, and the merge chooses the bounds of its files from the records that it keeps.
- **The output has the times of its input.** With its own, a merge of an old chain would silence the alert on the age of backups, and displace the newest state in a prune.
  The time of the merge only breaks the tie with its input, and keeps the output for `--keep`.
- **Records are encoded again with MinLZ,** so photo records take 346 bytes instead of the 305 of the servers' symbol blocks. Copying untouched blocks was not tried: 5% of uniform writes touch nearly all of them.
- Reading a list of exclusions in another Unicode normal form erased nothing for one key, and said nothing. The merge now counts the exclusions that matched no record.
- `sort` moved the key `autumn trip` above the header. The merge skipped it as a title, kept its record and exited 0. It now makes the audit's check of titles against its input.

## Runbook

One script and one unit template, with a full export each night and a new continuous backup from each. Nightly increments save little at a quarter of the keys an hour, and would tie
the expiry of each day to the next. The alert reads a timestamp from a file for `node_exporter`, so it needs no server state, and it fires also when the timer has stopped.

## Measurements

`BenchmarkMerge` and `BenchmarkMergeAndPruneADay` in `test/jobs`, and `BenchmarkCatalog`, on tmpfs and 6 AMD EPYC cores that other work kept busy, so the times are pessimistic.

| Command | Input | Seconds | Peak MiB |
| --- | --- | --- | --- |
| `merge` | 10,000 photo records, in a chain of 7 | 0.09; 0.10; 0.11 | 83 to 84 |
| | 2 million | 4.5; 4.3; 4.2, against 3.0; 3.3; 2.4 for `verify` | 87 to 93 |
| | 17,280 rounds of 100 writes on 200,000 records | 11.1; 11.9; 7.2 | 390 to 402 |
| | The same with 300 writes | 12.5; 13.7; 13.4 | 405 to 422 |
| `list` | 20 exports of 2 files | 0.002; 0.004; 0.002 | |
| | 2,000 exports | 0.14; 0.11; 0.13 | |
| | 20 exports of 10,000 files | 0.63; 0.66; 0.66 | |
| | 17,280 rounds | 0.94; 0.82; 0.80 | 47 |
| `prune` of half | 20 exports of 2 files | 0.006; 0.006; 0.008 | |
| | 2,000 exports | 0.42; 0.39; 0.39 | |
| | 20 exports of 10,000 files | 2.4; 2.3; 2.2 | |
| `prune` | 17,280 rounds | 19.1; 18.7, of which 15 are the watch | 48 |

## Not built

- Two prunes of one bucket at the same time are not excluded. One with a longer `--keep` could remove the other's marker between its second search and its deletion.
- A prune sees no increment outside its root.
- `list` reads every name of every continuous backup, so its time grows with the retention and the segments. Nothing was timed on a bucket.
- The units pass `systemd-analyze verify`, and tests run their script, but no test starts them under systemd.
