# A pure Raft group, and a loop that never waits

## Problem

One type, with 140 methods in 21 files and a pointer to its node, held all of a replica's logic. It could be tested only in a
cluster, whose goroutines run in any order. The event loop also waited for files: in a restore of 200,000 records it wrote 398 files
(0.5 s of 2.4 s) and read 111 log entries, and a conditional import made one block read for each write. Any of them stopped every partition.

## The group

| Option | Why not, or why |
| --- | --- |
| Give the group an interface to its node | The smallest change, but callbacks re-enter the group. A lookup in the directory could delete the replica in the middle of a method |
| Return a new effects value from each input | Allocates for every message |
| One effects buffer for all groups | An effect of one group is often an input to another, as in a split, so the buffer would need nesting |
| **A buffer in each group, which the loop drains after each input** | Chosen. Messages, replies and entries have typed slices; rare effects share one slice of an interface type |

Appending to the log is not an effect, because Raft must read an entry back at once, and the append only fills a buffer. The sync is the
effect. What all groups share (tick, clock, random source, peers' liveness, directory) is one struct that the loop updates between inputs.

The group holds no state machine, only its descriptor and applied index, so a worker can have the applier while the group goes on. That
opened one new race: a replica is removed while a worker applies its split, and the deletion would cover the right side's records. A
deletion, a snapshot and a recovery therefore wait for the applier, and a stopped group still takes the result of its last entries.

## What leaves the loop

Unconditional writes only append to a batch, and stay. A commit stays if the store's lock is free and the store takes writes. The rest goes to a
worker. A blocked loop used to stop the heartbeats, so peers replaced the leader. A blocked worker does not, and the first version kept such a
leader for ever. A leader now transfers its leadership when its worker has taken 2 s.

Raft calls `Storage.Entries` synchronously from three places, and has no way to wait. Each tolerates another answer, which
`group/testdata` and the tests of the loop pin down:

| Caller | Answer without I/O | What fails there |
| --- | --- | --- |
| Sending an append | `ErrCompacted`, and then no snapshot. After the read, a local heartbeat response makes Raft send | An empty result sends an empty append |
| Collecting committed entries | An empty result. `HasReady` stays true, so the group ignores it until the read ends | An error panics |
| Looking for a configuration change before a campaign | Placeholders. The group tracks the last such index itself | Both of the above panic |

The first version of the local heartbeat response also addressed the leader itself, whose own `Next` can lie before the cache. The simulation found the panic.

## A follower that resumes

A paused follower answers thousands of queued heartbeats when it resumes, one for each round of reads. Raft repeats its probe for each answer, and each
probe read 256 KiB from the log, all in one round. Now a follower has one read at a time, its heartbeat responses cause at most one append of stored entries a tick,
and the node charges each read to a budget until the follower acknowledges it. With three nodes at `--memory 256MiB` and two pauses of up to 5 s, the
nodes' peak resident memory went from 107, 429 and 797 MiB to 102, 116 and 94 MiB (one run each; the three changes were not measured separately).

## Limits of splits and snapshots

A leader asks each live member whether its node is at its replica limit, right before it proposes a split. Counting from the directory would miss nodes with
less memory, and a flag in the periodic health report is a second old, which is hundreds of splits. With four splits in flight a limit of 8 was exceeded,
so a leader proposes one at a time. A node can still exceed its limit by about one replica for each leader, or while it is down.

A transfer ends after 3 s without progress if the other node is also suspected, on both sides: a dead sender's reservation blocked its successor's snapshot.
A short timeout alone would end transfers that wait for the scheduler or a flush, and suspicion alone those to a node that shares no partition yet.

## Cost

`bench nightly --profile writes --keys 50000 --duration 8s`, three one-core nodes and their load on four CPUs of a heavily shared machine, data on tmpfs,
alternating runs. The machine's load varied more than the versions do.

| | Before | After |
| --- | --- | --- |
| Thousand writes/s, 256 writers | 66.6; 47.0; 39.1 | 67.3; 44.3; 39.5 |
| Server CPU seconds at 1,500 writes/s | 4.40; 4.98; 4.33 | 4.17; 3.97; 4.29 |
| p99 at 1,500 writes/s, ms | 5.9; 6.8; 7.2 | 6.4; 35.3; 7.2 |
| Allocations a write in an in-memory cluster with its client; 1 and 16 writers | 278; 117 | 275; 116 |

The handoff to a worker is not free when the records are cached. With 64 writers, half of whose writes are conditional, one-core nodes went from 19.7, 19.1 and 19.2
thousand writes/s to 17.3, 17.2 and 16.1, with a new goroutine for each handoff. Growing its stack took 1.3% of the profile, which fixed pools of workers removed; their effect
on the rate was lost in the noise. Replies also share fewer packets. Evaluating a condition on the loop when its block is cached would need a read of the store that can refuse to wait.
Loading 300,000 records in runs took 2.1, 2.1 and 1.8 s before, and 1.8, 1.9 and 1.9 s after.

## Removed and kept

- **Storing one group a round** after each tick is gone. The tick stores all. It had no resolved gain before, and shows none above.
- **The command decoder that does not copy** stays. For 8 puts of 1 KB it takes 2.1 to 2.5 µs, 2.1 KB and 29 allocations, against 5.4 to 6.5 µs,
  10.5 KB and 45 for `proto.Unmarshal`: 0.45 µs and 1 KB of garbage a write on each follower. The test of an entry's first tag is gone, since entries are now decoded when they commit.
- **Reading the store's rate limit at the start of a round** looked equivalent, and was not. When the limit ended, a tick applied the short timeout
  to the writes that had waited for it, and refused them just before their admission. It is read right before admission again.

## Timing of the whole restructuring

Three alternating runs on guests with varying stolen time. Clean pages, a correctness change, landed between the two parts, so each part has its own baseline.

| Commit | `throughput`, million records per CPU-second | `paced`, thousand | Peak writes, thousand/s |
| --- | --- | --- | --- |
| Before the pure group | 2.81; 3.08; 3.13 | 41.2; 42.2; 44.4 | 39.8; 59.3; 64.2 |
| After it | 2.80; 2.94; 3.10 | 40.4; 40.9; 42.0 | 62.7; 61.4; 64.7 |
| With clean pages | 1.20; 1.26; 1.23 | 43.0; 39.6; 41.8 | 48.7; 62.2; 62.0 |
| After the rest | 1.30; 1.23; 1.44 | 42.4; 41.6; 41.5 | 58.5; 39.5; 59.0 |

The ranges of each pair overlap. Peak writes are the doubtful case: the last median is 6% lower, and the final build's is 7% below the first release's.

## Ownership of state

Nine types held `*loop`, some on other goroutines, and only a comment said which fields those could touch. They now hold `shared`, the thread-safe parts, and
an event gets the loop as its argument. `.loop` went from 182 lines to 59, all in types that the loop owns. `Log` is still reachable through `Config` from outside the loop.

In `Group`, the state of elections, the fence's probes, the standby and moves changes only in the methods of `electionDriver`, `fenceGuard`, `standbyQueue` and `moveDriver`.
`Group` keeps about as many methods, which pass those types' decisions to Raft. Moving them too was rejected: elections, the fence and sending call each other, so each part would have
needed a pointer to the whole. The check was a replay of 24 seeds before and after. 23 traces were equal; the other seed gave two traces on the old build, one of which was the new build's.
