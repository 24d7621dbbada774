# Moves of large partitions

## Problem

A partition now holds gigabytes ([partition size](partition-size.md)), so a move takes minutes. A reset, a restart or a new leader restarted its snapshot.
The log kept at most 512 MiB, which is 70 s at 2,500 writes/s a node, so a longer snapshot was outdated when it was installed.
And the first measurement, with two moves of 1.25 million records, had a write p99 of 60 ms, against 13 ms without them.

## Resuming

| Option | Outcome |
| --- | --- |
| The sender keeps its view for the next attempt | Not built: it covers neither a restart of the sender nor another leader |
| Each part keeps its own log index, and the learner replays from the oldest | Not built: conditions would be evaluated on a mixed state |
| The sender sends the rows after a version | Not built: rewrites drop deletion markers, so a deleted key would return |
| **The sender lists the versions of all its records in the prefix** | Chosen. It costs about 3 bytes a record, and a read of the prefix at both ends |

Versions identify records only within one history, so the sender must contain the prefix's branch ([change scans](change-scans.md)). A digest of the kept records is a second check.

A review of the first version found these faults, each of which now has a test:

- A new leader had never heard from the learner's node, took it for silent, and rolled the move back within 4 ms. It now waits 1 s.
- A decommission could finish while the node still held a prefix. A prefix also outlived a split, for which it is useless.
- A snapshot that had outlasted the log was installed, and then sent again in full. It now stays staged, and the next transfer updates it.

While a voter is down, a new leader still rolls the move back, because the learner could not pass its fence. The controller then picks the same target, which resumes.

## Keeping the log

The log keeps what a running transfer or a lagging follower needs, on every voter, within limits of disk space and memory. It releases that in steps.
A follower beyond the limits no longer holds the log for the others.

`BenchmarkMoves` ran with 4 million records and a temporary limit on each of two transfers, once each, with about 2% of the CPU time stolen. The replicas were equal afterwards.

| Limit | Event after two thirds | Time, s | Snapshots |
| --- | --- | --- | --- |
| 6 MB/s | None | 31 | 2 |
| 6 MB/s | The recipient is killed and restarted | 36 | 2, both resumed |
| 6 MB/s | The sender is killed and restarted | 36 | 2, both resumed |
| 0.7 MB/s | None | 254, of which 35 were the catch-up | 2. The log was 1.1 GB halfway |

## Write latency

A timeline of the slow writes put the worst of them, of 50 to 100 ms, just after the installation: the learner got all later entries at the speed of the link.
That lasts longer the longer the snapshot took. The guess had been the removal of the old replica, which showed nothing at this size.

These are `BenchmarkMoves` with 4 million records and links of 1 Gbit/s, in turn on one guest of 8 vCPUs, for the move and one further second. The figure in brackets is the 8 s before the move.

| Version | Write p99, ms | Slowest write around the installation, ms |
| --- | --- | --- |
| Before | 26.9 (10.2); 15.2 (9.9) | 98; 56 |
| Deltas merged into the blocks | 12.8 (9.8); 15.2 (11.8) | 57; 41 |
| Also a catch-up in steps of 32 KiB | 28.5 (10.4); 12.0 (9.7); 11.9 (10.3) | 26; no burst; no burst |
| The same, in a later series | 9.4 (9.3); 11.2 (9.7) | No burst |
| With each transfer limited to 32 MB/s | 10.3 (9.8); 10.4 (10.5) | No burst |
| With each transfer limited to 20 MB/s | 11.4 (10.8); 12.1 (10.5) | No burst |

A burst is 100 ms in which a tenth of the writes take over 14 ms. In the run with 28.5 ms, the link's limit had grown to 158 MB/s on a link of 125 MB/s.
A fixed limit on snapshots showed no gain, and was not kept. Files beyond the 512 MiB that wait to be freed are now freed in steps too, which was not measured by itself.

## Repair beside scans

This is the [repair](#measurements-moves-and-repair) of three one-core nodes, on a guest with 32 vCPUs, in three alternating rounds of four clusters side by side.

| Version | Link | Worst node's write p99, ms | Median repair time, s |
| --- | --- | --- | --- |
| Before both changes | 1 Gbit/s | 16.1; 16.5; 18.7; 20.0; 21.9; 22.7; 28.0; 28.2; 51.2 | 4.8 |
| After | 1 Gbit/s | 13.0; 14.2; 15.3; 17.7; 20.1; 42.5 | 3.9 |
| After, with each transfer limited to 16 MB/s | 1 Gbit/s | 12.7; 13.5; 52.2 | 5.0 |
| Before | 10 Gbit/s | 10.4; 14.9; 17.5 | 4.4 |
| After | 10 Gbit/s | 9.5; 10.0; 11.0 | 4.2 |

On a guest with 8 vCPUs, the order was the reverse: 11.2 and 16.6 ms before, and 19.2, 21.5 and 121 ms after. So the gain in this scenario is not established.
**The 10 ms are missed at 1 Gbit/s.** The two survivors' scans fill their links, and a faster link helps while a slower snapshot does not. That points to the
[link's limit](link-pacing.md), which may take a queue for noise when a busy node first reaches the link's rate. This is not verified.

## Measurements: moves and repair

[Measured commits](benchmark.md#measured-commits) gives the notation, and the default commit and hardware.

These figures are of commit `c7bb347`. The moves are two at once to one of four nodes, each of 500,000 records, beside 2,500 writes/s a node.
Their period includes the second after the move.

```sh
go test ./test/benchmarks -bench Moves -benchtime 1x -loaded-keys 4000000 -link-mbit 1000
```

| Write p99 before the moves, ms | During them, ms | Time, s |
| --- | --- | --- |
| 10.4; 9.7; 10.3; 9.3; 9.7 | 28.5; 12.0; 11.9; 9.4; 11.2 | 5.3; 7.1; 6.3; 5.2; 6.1 |

The repair replaces the disk of one of three one-core nodes beside 40 unpaced jobs, on a guest with 32 vCPUs that ran four such clusters. It adds these flags to the
[command above](write-latency.md#measurements-writes-beside-other-work): `--faults empty-disk --max-faults 1 --fault-interval 2s --duration 13s --write-only-duration 0s`.

| Link | Worst node's write p99, ms | From the node's start to three replicas, s |
| --- | --- | --- |
| 1 Gbit/s | 13.0; 42.5; 14.2; 20.1; 15.3†; 17.7† | 3.8; 3.6; 5.5; 4.5; 4.1; 3.5 |
| 10 Gbit/s | 11.0; 9.5; 10.0† | 4.0; 4.2; 4.4 |

**Missed target:** write p99 exceeds 10 ms in most moves, and in every repair at 1 Gbit/s. On a guest with 8 vCPUs, three repairs gave 19, 22 and 121 ms.

In one run of `BenchmarkZoneLossOnFullDisks` at `c3c42991`, on 4 CPUs of a busy Intel Xeon guest, none of 20 puts/s failed for 90 s after one of three zones was killed, on nine disks of 1 GiB that were about 70% full, and the status named the withheld repair of all 54 partitions.
