# Idle replicas

## Problem

An idle Raft group sent almost nothing, but the loop ticked every replica ten times a second, in one round, and each change of a leader rebuilt every report.
With 10,000 replicas on two thirds of a core, an idle node used nearly all of it, and won elections with no fault.

## Options

| Option | Verdict |
| --- | --- |
| Spread the same ticks over the interval | Not built. It shortens rounds, and saves no CPU |
| A flag for a quiescent group, cleared by chosen inputs | Not built. An input that forgets the flag stops a timer, and idle leaders and followers still have deadlines |
| **The group computes its next due tick, after every input** | Chosen. The condition stands in one function, beside the steps of `Tick`, and the loop asks in the one place that follows all inputs |
| No heartbeats from idle leaders | Not built. One in 10 s bounds the effect of a lost notice, and is part of the cost that still grows |

Three conditions reach a group through no input. The loop schedules every replica when the node must give up its leaderships. A leader with a silent member ticks once a
second, to notice a forced loss. A replica whose applier has a batch or a worker ticks each time.

The scripted group tests now tick only the groups that are due, and passed with their recorded outputs unchanged.

## Passes over all replicas

| Pass | Now |
| --- | --- |
| Reports | Only those of replicas that ticked or had a notice |
| Neighbours, and whether any replica is fenced | Counts that a replica updates when its descriptor or state changes |
| A peer's failure or return, drain, size estimates, load windows, readiness, status | A sweep of 256 replicas a round. The simulation also runs with 1 and 3 |
| A burst of messages | A round ends after 512 |
| Whether a follower needs the log | Only when a log file is due. Building Raft's progress for each leader, each second, was 22% of the idle profile |

The first sweeps iterated over a copy of the list. A split between two rounds would then report the shrunken left side without the right, so a sweep continues by position.
Its first cursor compared each group's span, and those cache misses were 21% of the idle profile. It now compares the next replica's pointer.

Some rounds still grow with the replicas:

- A new lineage reaches every group in one round, since none may take an input on the old one: 8 ms with 9,999 replicas. It changes when a node starts, or excludes another.
- The release of a log file writes a record for each group.
- A sync's completion and the following `Advance` cover every group that waited. After a failure that is each group in an election.

## Results

`BenchmarkIdleReplicas`, with 3,000 replicas on each of three nodes, old and new side by side. "Before" is `865adcb`. The report that started this had 13% on another machine.

| Idle CPU, % of a core | Before | Due ticks, reports and the first sweeps | All changes | With 3 replicas |
| --- | --- | --- | --- | --- |
| Quiet host | 5.3; 5.4; 5.5 | | 1.8; 1.9; 1.9 | 0.8 |
| A virtual machine | 8.8; 8.8; 9.5 | 4.6; 4.5; 5.1 | | 1.6 |
| That machine, with 9,999 replicas and 2 cores for the cluster; one run | 24.9 | 9.8 | | |

On the virtual machine, a build without the progress pass and with the first cursor used 3.2%, in one run without records. On the quiet host, the slowest get fell from 12, 12 and 16 ms to 7.5, 7.8 and 8.5.
A write to every partition after a kill took 0.45, 0.28 and 0.36 s before, and 0.25, 0.30 and 0.27 s after.

The longest round, as the CPU time of the loop's thread, with a throwaway patch on a loaded machine; one run each:

| Longest round, ms | Idle | After a peer is killed | After it returns |
| --- | --- | --- | --- |
| 1,000 replicas: before; after | 1.9; 0.4 | 9.6; 3.0 | 15; 3.8 |
| 9,999 replicas: before; after | 54; 3.2 | 130; 32 | 197; 10 |

Without the bound on messages, the last figure was 89 ms.

Failover at peak load did not change. The longest gaps, in alternating runs:

| Seconds | Killed | Paused | SIGTERM |
| --- | --- | --- | --- |
| Before | 0.05; 0.04; 0.03 | 0.27; 0.40; 0.33 | 0.02; 0.03; 0.02 |
| After | 0.05; 0.03; 0.04 | 0.38; 0.31; 0.34 | 0.03; 0.02; 0.04 |

## Elections without a fault

The first guess was a leader timeout. But `telwick_elections_won_total` also counts transfers, and the counts rose in the pattern of those:

1. Thousands of groups elect at once at `cluster init`, and the leaders end up uneven: 3,458, 3,057 and 7,574 in one run with 9,999 replicas. The balancer then moves the surplus.
2. Long rounds delay the ticks, and an average delay of 25 ms marks a node as overloaded. Once two nodes recover, they take the leaderships of the third, and the balancer moves them back.

Before, those nodes used nearly all their CPU while idle, stayed overloaded for over a minute, and were still moving leaders when the run ended. Now the start of such a cluster still
overloads it for a few seconds, and so causes one such wave. With 3,000 replicas the counts stopped 14 s after the start. In `BenchmarkIdleReplicas`, with the balancer off, the
elections beyond one for each partition fell from 728, 1,135 and 475 to 64, 27 and 69.

## Throttled writes after a restart

On 120 machines, at least 12 of the 40 nodes of a restarted zone throttled writes and reported `overloaded`, about 45 s later and at the ordinary rate. Catch-up and late rewrites were the suspects.
Three nodes with 1,500 writes/s, a scan and a log of the backlog showed neither: after an outage of 150 s, snapshots throttled writes for 0.9 s, and only in the first 10 s. Three other things combine:

| Cause | Evidence | Change |
| --- | --- | --- |
| An epoch counts its bytes from the process's start, so a restart can double its length. The store flushed every few seconds, and each flush added a sublevel that overlapped only its recent predecessors | An epoch ended at 15 sublevels, and one with a restart at 38. The overlap was 11, so Pebble never compacted them | None: a longer epoch is harmless by itself |
| Sublevels counted as backlog whenever any compaction ran, and limit writes from 25 | Many flushes were followed by a small compaction. In the first release a measurement could also miss its end, and then stood until the next flush | The backlog is the overlap, by which Pebble compacts. This also removed the repeated measurement |
| Under any finite limit, each tick queued the followers for admission just before the health sample | In a test, a limit of 100 MiB/s over 0.2 MB/s of writes made a node overloaded | A sample counts only writes that a round has left waiting |

With a restart late in an epoch, the first release throttled writes for 0.3 s, 80 s later, at 38 sublevels. The new build passed 37 sublevels with none (one run each).
The run on 120 machines was not repeated, so this is a cause with the same symptoms, and no proof that it was the only one.

## Measurements: idle replicas

[Measured commits](benchmark.md#measured-commits) gives the notation, and the default commit and hardware.

`go test ./test/benchmarks -bench IdleReplicas -benchtime 1x -idle-duration 20s`, with `-replicas`, on a development build. Each cluster of three nodes had 4 of 32 otherwise idle AMD EPYC cores, and all ran at once.
No cluster held an election while it was idle or read.

| Replicas a node | A node's idle CPU, % of a core | Slowest of a series of gets, ms | Scan of 3 keys a partition, s | A write to every partition after a node is killed, s |
| --- | --- | --- | --- | --- |
| 3 | 0.8 | 5.3 | 0.004 | 0.008 |
| 3,000 | 1.8; 1.9; 1.9 | 7.5; 7.8; 8.5 | 2.1; 2.2; 2.1 | 0.25; 0.30; 0.27 |
