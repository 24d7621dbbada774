# Cuts at scale

## Problem

With 400 processes and 20,000 partitions on 32 cores, the longest pause of a cut had a median of 440 ms, a cut took 2.6 s at the median, and one of ten took 116 s.

The first guess was that one of 20,000 partitions keeps changing its leader. But that benchmark has no planned churn, and the delay appears on virtual time without any.
With 100 nodes and 1,000 partitions, each step on each node was delayed by an exponential time with a mean of 70 ms. Eleven cuts, one every 5 s, took:

| | Seconds | Pauses of one node; their mean |
| --- | --- | --- |
| Before | 1.8, 1.9, 4.6, 17, 73, 46, 41, 99, 66, 129, 139 | 20; 383 ms |
| After | 2.2, 2.3, 2.4, 2.0, 2.0, 2.1, 10.2, 7.5, 7.8, 8.1, 8.0 | 12; 425 ms |

**The cause is the budget, multiplied by failed attempts.** Five pauses of 400 ms use up the burst of 2 s. Each further pause then waits for 100 times the length of the last, up to 50 s, on whichever node has paused longest.
A pause that fails at its timeout of 400 ms costs as much, so two failures make about 116 s. The original run kept no log of attempts, so this is a reproduction and not a trace of that cut.
The length of those pauses is mostly the machine's: about twelve nodes shared each core, and 37% of its time was stolen. With 1.6% stolen, the median was 79 ms, and no cut took over 0.5 s.

## The chance that an attempt succeeds

This is a calculation from assumed values. Splits, starts of moves and transfers arrive at λ a second, and each hides its partition's leader for d = 15 ms. A pause lasts w = 10 ms.
The number of partitions matters only through λ. A restarted zone of a cluster with 50,000 partitions gets its leaders back at about 85 transfers a second.

| | Formula | λ = 10 | λ = 100 |
| --- | --- | --- | --- |
| Before: the first attempt | e^(−λd) | 86% | 22% |
| Before: a retry within the hold of 500 ms | | About 100% | About 100% |
| Before: a node is silent or slow, so the preparation outlasts the hold | e^(−λd) · e^(−λ(d+w)) | 67% | 1.8% |
| After: any of these | | About 100% | About 100% |

Two factors remain. Elections, drains and transfers for a node's health are not held: one such event every 10 minutes that lasts 2 s fails 0.3% of the attempts.
And if each of 600 nodes misses the reply timeout with probability q, a pause succeeds with (1 − q)^600: 94% for q = 10⁻⁴, and 55% for 10⁻³, until the timeout has doubled.

## Changes

Each row is one run on virtual time with 18 nodes and 36 partitions, with all changes but that one (`internal/server/cut_scale_test.go`). Churn is up to 300 requests for transfers a second.

| Change | Scenario | Without it | With it |
| --- | --- | --- | --- |
| The budget delays a cut that is not shared by at most 5 s | Every step takes up to 300 ms; slowest cut | 37 s | 7.8 s |
| Two round trips of a slow node's pause do not count against its budget | One node takes 300 ms; slowest shared cut | 50 s | 1.3 s |
| Slow nodes pause in tiers, whose round trips double | The pause of a node of 20 ms beside that one | 303 ms | 23 ms |
| A step does not wait for a known slow node that it does not need | A silent node that leads nothing, and churn; later cuts | 4.0 s | 0.11 s |
| The preparation polls the partitions without a leader | A node of 400 ms, and churn; the two slowest cuts | 4.6 and 4.1 s | 2.0 and 0.7 s |
| The hold lasts up to 2 s, and the controller ends it | The same; slowest cut | 3.7 s | 2.0 s |
| The reply timeout may reach 1 s, and stays long until a pause is prompt | Exponential delays; pauses for 11 cuts | 13 | 12, which is within the noise |
| A commit does not wait for the last one's leases to reach a slow node | The silent node; later cuts | 0.53 s | 0.11 s |
| An attempt keeps its relays | 600 mock nodes and round trips of 23 ms; connections opened in a pause | 1,248, in the earlier code | 0 |

With none of them, the slowest cut took 51 s beside the node of 300 ms, 22 s beside that of 400 ms with churn, 13 s beside the silent one, and 4.4 s after the loss of a node, which is now 1.6 s.

The first change weakens the limit of 1%: pauses above 50 ms can recur every 5 s. The wait of 50 s exceeded the client's timeout of 30 s, and so could fail an export, in a cluster whose latency is far above its target anyway.
Shared cuts never stop, so they keep their share. A continuous backup therefore gets a cut every 5 s only while the nodes that are not known to be slow pause for at most 10 ms.

**A wrong cut was possible.** If a relay's call failed, the controller sent the step again itself, also a pause. The relay's copy could then arrive after the decision, and begin a new pause,
in which a leader that was elected meanwhile logged the cut. The model delivered each pause once, and so missed it. It now has this as a planted bug, and finds the wrong cut.
A failed relay now fails the pause. A node could instead remember the pauses that it has seen, but not across a restart.

## What failed or was not built

- The first version skipped every slow node that led nothing. Beside a node that was down, no cut succeeded: the slow follower applied the entry before it had the lease, and kept no pin.
- Repeating the pause for only the partitions that failed gives a wrong cut, since all pauses must contain one moment.
- A relay could answer without its silent nodes. That would save the 1 s which a newly silent node costs one cut, but the elections take longer.

## CPU in the pause

These are medians of thread CPU time, for 250 replicas and 83 leaders on a node, on a loaded machine.

| Work | µs |
| --- | --- |
| Preparation, before the pause | 150 |
| Pausing the leaders | 83 |
| Proposing the entries | 476 |
| The round that appends and sends them, with the writes that have waited | 353 |
| Encoding the reply, now outside the event loop | 42 |
| Each pin, on a worker | 5 |

What remains is Raft's work for one entry in each log, which must precede the waiting writes.
In `BenchmarkCut`, the controller, 24 relays and 600 mock nodes together took 38 ms of one core from the first pause to the last resumption, and 41 ms before. That is about 30 µs a call, so the controller's 48 calls cost about 1.5 ms.
The whole cut took 295 ms there, and 483 ms before, when it could wait for a second commit. The controller spends about 130 ms of that on sorting 250,000 intervals, none of it in the pause.

## Measurements: cuts

[Measured commits](benchmark.md#measured-commits) gives the notation, and the default commit and hardware.

The target is a write p99 within 10 ms beside a [cut](../../docs/cuts.md) every 5 s. A node's pause should stay below 10 ms at any cluster size.

```sh
telwick bench nightly --profile night --cut-interval 5s
TMPDIR=/dev/shm go test ./test/benchmarks/controlplane -bench . -timeout 0 -nodes 600 -partitions 30000 -gc-percent 50 -add-nodes 0 -zone-downtime 0 -lose-zone=false -suspend-node
```

`night` ran three times each, alternately, on a quiet AMD EPYC with 32 cores. Each run with cuts made 8, and none failed.

| | 0.3.0, without cuts | `5238e136`, with a cut every 5 s |
| --- | --- | --- |
| Worst node's write p99, ms | 7.84; 7.33; 7.10 | 7.26; 7.14; 7.14 |
| Records per server CPU-second | 184,000; 208,000; 215,000 | 206,000; 211,000; 210,000 |
| Longest pause of a cut, median (maximum), ms | | 0.61 (1.67); 0.67 (2.10); 0.76 (1.54) |
| Time to make a cut, median, ms | | 70; 52; 70 |

The second command made 10 cuts in each of two runs with `-nodes 400 -partitions 20000 -idle 10s` and without `-suspend-node`, on a guest with 32 AMD EPYC vCPUs.

| 400 nodes | `a4e2a38d`, 1.6% stolen | `db5684eb`, 37% stolen† |
| --- | --- | --- |
| Longest pause of a cut, median (maximum), ms | **79 (195)** | **440 (934)** |
| Time to make a cut, median (maximum), s | 0.39 (0.50) | 2.6 (**116**) |
| CPU beside cuts, controller; median node, % of a core | 7.9; 1.6 | 14.5; 2.6 |

**Missed:** the pause is far above 10 ms. It includes waits for the shared CPUs, and has not been measured on separate machines. Both runs precede the [bound on the wait for a pause](cuts-at-scale.md), whose absence explains the 116 s.

On a loaded machine, a node with 250 replicas used 0.9 ms of CPU in a pause. On virtual time, with 18 nodes and round trips of 0.7 ms
(`go test -v ./internal/server -run 'LongPauses|SlowNodes|CutsNeed|UnresponsiveNodeDelays|CutsResume'`):

| Fault | First cut, s | Later cuts, s |
| --- | --- | --- |
| A node is cut off, beside leadership transfers | 1.6 | 1.3, and then 0.1 |
| A node that leads nothing never answers, beside transfers | 1.5 | 0.1 |
| A leader's node takes 300 ms for each step, and another 20 ms. Most nodes pause for 1.6 ms | 1.3 | 1.0 |
| Every node takes up to 300 ms for each step | 1.6 | 1.4, and up to 7.8 after the burst of pauses |
