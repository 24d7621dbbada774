# An import over existing records

## Problem

One record or deletion marker in its interval sent a whole [run](bulk-load.md) through the memtable. So 3,300 keys among a million made 96% of the runs
rows, and cut the import to 0.28 of its rate into an empty cluster. Runs also bypassed the [write policy](write-policy.md), and other writes waited for up to 3 s.

Measurements are from `BenchmarkImportOverRecords` in the setup of [the measurements below](#measurements-import-over-existing-records), unless a row says otherwise.

## Storing the run

| Option | Verdict |
| --- | --- |
| The tool sends `if absent` rows around the existing keys | Not built. It must read the cluster first, and the keys can change before its write |
| A file below the existing delta | Not built. Older rows would hide the run's newer records, unless every read compared versions |
| **Each replica merges the records that stay into the run's blocks, and replaces the span** | Built in `865adcb` |

- A replica applies a partition's entries one at a time, and a run starts with an empty batch. So nothing writes to the span between the comparison and the commit.
- The skipped indexes depend only on the keys in the span. Replicas may choose different forms, and still give the same result and versions.
- The new segment, the deletion of the span's rows and the applied index are one commit. The new file is durable before that commit is, and the old files stay until then.
- A rewrite of the segment that a run has cut would copy what the next run replaces, so it waits for up to 30 s.
- The comparison stopped after three times the run's size in records, but read any number of deletion markers. Those now have the same limit.

That change is the gain in the rate, since nothing else applies without other writes. By itself, beside 1,000 puts/s it loaded 238,000 to 272,000 records/s, at a write p99 of 175 to 236 ms.

## Protecting other writes

Runs now wait in the bulk queue. A whole run occupies a core for some milliseconds, so the first design (`f1a4448`) also cut runs into parts of the size that the leader advised.
Thousands of records a second, and the write p99 in ms, over 400,000 existing records; one run each:

| Least part | Two-core nodes | Files | One-core nodes, on a host with much stolen time | Journalled ext4 on a loop device, on that host |
| --- | --- | --- | --- | --- |
| 32 KiB | 37; 8.0 | 8,897 | 11; 25 | 23; 24 |
| 128 KiB | 41; 8.1 | 3,408 | 12; 22 | 13; 28 |
| **A whole run** | 69; 7.2 | 1,166 | 13; 15 | 13; 23 |

That guess was wrong: the cost of a run is mostly that of its file. On ext4 without a journal, creating one took 1.7 ms of CPU, and 38% of a node's profile.
Small parts made more writes slow, so the policy lowered the rate, which advised smaller parts. `a18f2ef` removes the parts, the hint and its field.
The last two columns are too noisy to rank the designs. They do show that the least bulk rate is no guarantee of 10 ms on a contended host.

With runs in the queue and in parts, `import --delete` fell to 45,000 records/s in an idle cluster: nodes took its small batches of deletes for another client's writes.
They are now marked as bulk writes, as are the batches into which a run over three partitions is divided. With whole runs too, it has 283,000 to 307,000 on tmpfs.

## Before and after

`257cde2` alternated with `a18f2ef`, whose runs are the current figures:

| The cluster has | Rate alone | Over the empty cluster's | Rate beside writes | Write p99, ms |
| --- | --- | --- | --- | --- |
| No records | 285; 268; 298 | | | |
| Few keys | 89; 78; 80 | 0.28 | 73; 74; 79 | 2,298; 3,274; 2,764 |
| Every key | 83; 90; 100 | 0.31 | 124; 117; 140 | 1,008; 974; 917 |

## Limits

- **One-core nodes miss the 10 ms,** with 10.0 to 12.7 ms at about the least bulk rate. A run's check and file probably hold the only core for too long. The parts were not compared there on a quiet host.
- The ratio is 0.76 on disk, short of the aim of 0.9. On tmpfs and another host, it is 0.80 with few keys: 337, 383 and 356 against 379, 486 and 445 thousand records/s, where `257cde2` had 112, 98 and 122 against 443, 453 and 502.
  The remainder is not profiled. Replicas read the old keys, compress the blocks with a record that stays again, and remove the old files.
- Beside other writes, an import over records is 1.7 to 2.2 times slower than before, and one into an empty cluster loses more. That is the price of the latency target.
- The policy learns from small writes. A cluster with a few a second stays near the first rate of 8 MiB/s for each node, though it could take more.

## Measurements: import over existing records

[Measured commits](benchmark.md#measured-commits) gives the notation, and the default commit and hardware.

```sh
taskset -c 6-7 go test ./test/jobs -run '^$' -bench 'ImportOverRecords/.*-overwrite' -benchtime 1x -node-cpus '0-1 2-3 4-5'
```

`import --overwrite` of a million records into three two-core nodes with 12 partitions, without TLS, at `a18f2ef`. Runs beside writes add `-import-write-rate 1000 -records 600000`.
Every record is checked. Under 1% was stolen. Rates are in thousands of records a second.

| The cluster has | Rate alone | Median, over the empty cluster's | Rate beside 1,000 puts/s | Their p99, ms |
| --- | --- | --- | --- | --- |
| No records | 313; 259; 302 | | | |
| One key for each 300, half of them not in the export | 229; 333; 220 | 0.76 | 41; 44; 65 | 8.1; 7.2; 7.5 |
| Every key, with another value | 231; 252; 225 | 0.76 | 47; 60; 57 | 7.0; 7.7; 7.4 |
| The same few keys, on one-core nodes | | | 14; 14; 17 | 12.7; 10.0; 10.3 |

Without the import, the p99 is 4.7 to 5.6 ms. One-core nodes miss 10 ms even at the least bulk rate.
