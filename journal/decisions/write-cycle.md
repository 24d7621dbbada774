# Group commit on a cycle

## Problem

At 500 writes/s a node, a write cost about 540 µs over three servers, of which over half were wakeups, packets and syncs. Leaders proposed each write on
arrival, and every replica [held its sync](write-batching.md) for an interval. That shared syncs, but each write still had its own packets and wakeups.

"Quiet" below is an idle 32-core guest, with three alternating runs of 20 s and 128 writing clients. "Shared" is 4 CPUs of a guest at a load average of 40 to 150,
where counts hold and latencies only rank designs.

## Options

A model without a store, with three single-threaded nodes, encryption and real syncs, gave these µs a write. It and the rows after it were prototypes.

| Design | 500 writes/s a node | 5,000 |
| --- | --- | --- |
| A wakeup for each packet, 32 active followers | 141; 168; 158 | 47; 59; 57 |
| One active follower | 142; 161; 156 | 40; 49; 47 |
| A cycle, 32 active followers | 123; 162; 159 | 37; 45; 44 |
| **A cycle and one active follower** | 106; 125; 128 | 23; 28; 29 |
| That, with clocks 1.3 and 2.6 ms apart | 144; 168; 158 | 28; 31; 32 |

| On the product | Result |
| --- | --- |
| A period of 2.1; 3.1; 4.1 ms at 5,000 writes/s | 233; 223; 202 µs |
| Gets and sequential writes also wait for the cycle | A get's median rose from 0.8 to 4.0 ms. Rejected |
| No standby | `night` 480 → 547 µs. It stays |
| Cycles that follow the peers' appends instead of the wall clock | Not built. In a ring, each hop adds its delay to the phase. Starting up to an eighth of a period early gives the useful part |

[An earlier trial](write-batching.md#dropped) of a grid had gained 5%, and was dropped. It had no common follower, so each node still synced for two others.

## Decisions

| Question | Chosen | Why |
| --- | --- | --- |
| The period | The longest of three with which 99% of the recent writes would have taken under 8 ms | A continuous controller gives each node a period of its own, and then no two cycles coincide. A rule by rate misses slow disks. My first rule, by the median commit time, missed the tail: beside unpaced scans, the quiet p99 was 11.1 to 11.5 ms |
| When is there no cycle? | While under a fifth of the writes overlap another | It covers rare writes and one caller without the sequential mark, for which the pacer had needed its exploration |
| When does the leader sync? | With the first append of a peer, or an eighth of a period later. At once, if none came in eight cycles | A node that is nobody's active follower, or has a skewed clock, loses no latency |
| The wire | Unchanged. An append is lazy, or is synced on receipt | Release 0.3.0 reads an absent interval as 0, so no feature level is needed |

## What each step gained

| Thousand records per server CPU-second; quiet | Before | After | Write p99, ms | For each write |
| --- | --- | --- | --- | --- |
| The cycle alone, with a larger heap, over 0.3.0: `night` | 172; 185; 195 | 167; 196; 195 | 7.2 to 7.9 → 8.8 to 10.0 | Syncs 0.45 → **0.60**; packets 3.9 → 3.2 |
| The cycle and the [common follower](active-follower.md): `night` | 184; 208; 185 | **231; 222; 203** | 7.1 to 8.3 → 8.0 to 8.7 | Syncs 0.50 → 0.41; packets 3.7 → 2.6 |
| The same: `dense` at 5,000 writes/s, a million keys | 112; 113; 100 | **133; 127; 130** | 22 to 39 → 19 to 21 | |

As in the model, the cycle alone gains nothing: with followers chosen by speed, two leaders' appends reach a node some microseconds apart, and it syncs twice.

Shared, on tmpfs, against 0.3.0, with the other changes of that time: one sequential writer made 1,650; 1,940 → 1,740; 2,130 writes/s, and 256 made 43,200; 43,800 → 41,900; 40,900.
The p99.9 of those 256 rose from 30; 29 to 47; 42 ms.

## The idle half

I had expected ticks to be the only work to move out of a cycle's way. A trace of every message, sync and commit at 3,000 writes/s a node showed otherwise. In most cycles, a commit
of 48 to 100 KiB took 0.5 to 1.3 ms of a round that had replies or an acknowledgement to send. That also made followers late, so both were active most of the time.

| Shared, one run each | Before | Commits and followers' applies wait for the second half |
| --- | --- | --- |
| From proposal to reply: median; p90; p99, ms | 1.4; 4.5; 9.2 | 0.85; 1.6; 5.3 |
| Syncs a second and node, in about 203 cycles | 320 | 230 |
| Demotions a second and node | 17 | 4 |

On the 32-core guest, whose host was noisy and whose writer was late, it took `dense` at 5,000 writes/s from 175; 166; 154 to 170; 202; 152 thousand records per
CPU-second, and its p99 from 27; 21; 28 to 16; 16; 31 ms.

## Outdated routes

The quiet `night` had a p99 of 8 to 11.5 ms, and 0.3 to 1% of its writes were slow although no leader had seen them as slow. After each split, each of the 128 clients is refused once.
That refusal leaves as a cycle starts, so the retry waited for a whole further period. A retry after a redirect now waits for no cycle. On virtual time, with 32 clients, that took the
longest write after a split from 10.0 to 5.8 ms. Marking it as sequential needs no new field, but would keep a partition without a standby for as long as clients miss.

## Messages and allocations

| `BenchmarkSteadyWrites`, shared | 0.3.0 | With the cycle, and values that the client encodes |
| --- | --- | --- |
| Objects a write | 162; 166 | 82; 82 |
| KB a write | 19.1; 19.2 | 12.6; 12.6 |

Most of that is the cycle's batching. A cycle's appends to one peer are one frame in one packet. Each partition keeps its own Raft message, since merging the headers would save
bytes, but no step of Raft.

Sending the commit index once a tick took the empty appends that a node receives in `night` from 100 to 160 a second to about 15, in runs that also differed in noise. A follower
builds Raft's apply messages once for several entries. Its gain in CPU time, by the profile 1%, was not resolved.

**About 70 of the 100 objects of a write in `night` are Raft's, and stay.** The library allocates each field of each message. It takes 33 to 40 µs of 450 to 650, and all allocation 25 to 32.

| Not built | Bound from the profile | Why not |
| --- | --- | --- |
| The group counts acknowledgements, and tells Raft once a tick | 19 objects, 2% | A second commit rule, and every read barrier would depend on a flush of it. It gains nothing where a partition has under ten writes a second |
| Raft's synchronous interface | 21 objects, 1% | It counts the leader's entry before its sync, or stops all messages during one |
| Refusing Raft the term that its empty appends need | 16 objects, 0.5% | It depends on the order of the library's calls |
| Read barriers of pages wait for the cycle's packet | 1% | Each page of a single job would take 2.5 ms longer |

## What remains

The profile is flat. About half of a write's time in `night` is still proportional to cycles: four wakeups, two packets between peers, and a sync.
By calculation, a period of 6.6 ms would save a tenth of the total, but the p99 has no room for it.
