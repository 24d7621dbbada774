# An independent check of the promises

## Problem

The simulation and the benchmark share `internal/checker`, use only the Go client, and were written together
with the system. A wrong assumption in one would be in all three. `test/promises` was written afterwards from
the documents, with its own recorder, model, workload and order function.

## The promises, and how each is checked

| Promise | Check |
| --- | --- |
| A read returns the last acknowledged write; a retry applies once; conditions hold; versions increase | Porcupine for each key, on value hash and version. Pages count as reads of every key that they cover, omitted ones included |
| An error that claims "no effect" had none | Such a write is not recorded, so any read of its value fails the check |
| A valid call never gets a non-retryable error | Each interface's errors are mapped as its documents say; any other is a violation |
| The last mutation of a batch wins; a run equals a batch | Only that mutation is recorded. Runs go to empty intervals, so that they become files |
| A stable key exactly once, any other at most once; the end only after the whole range | Records are ordered and inside their page, and each key lies in exactly one page of a finished scan |
| A token resumes anywhere | Each page of an ordered scan goes to a random node and interface |
| A checkpoint resumes exactly | Parallel scans are interrupted, and resume from JSON on another client |
| A page shows one moment | No record of a page was written after another had been overwritten. A check for each key cannot see this |
| Prefix, keys-only, segment, limits; tags | Drawn at random. Thousands of keys share one of three hashes |
| The cluster recovers without an operator | It is healthy within a minute of each fault, and `cluster check` finds equal replicas |
| An acknowledgement follows a sync on a majority | `strace` delays `fdatasync` on two nodes, and every put must take that long |
| Failover times; a rolling restart fails no write | `BenchmarkFailover` |

A page reads thousands of keys, so the history keeps only two of each run of equal reads: the first to end and the last to
start. A cluster lives for one minute, which keeps the check of its history at a few seconds.

Not covered here: power loss and network partitions (the simulation has both), TLS, the jobs, and
the promises about memory and request rates.

## That it can fail

`TestCheckerJudgesKeyHistories` and `TestCheckerJudgesScans` feed it 20 wrong histories and 4 right ones.
`planted-bugs.md` lists the bugs in the server that it catches.

## Findings

| Finding | Found by | Outcome |
| --- | --- | --- |
| An old disk, a lost voter and an outdated replica gave a stale read | Reading the fence, then a directed test | Fixed, with a stated limit: `old-disk-fence.md` |
| No test showed that an acknowledgement waits for the real `fdatasync`: the simulation replaces the file system, and SIGKILL keeps the page cache | Reading a change to that thread | `TestAcknowledgementWaitsForSyncOnMajority` |
| No test showed that a node with a missing or recovering voter is not ready | Searching the tests | `TestNodeIsNotReadyWhileAVoterIsRecoveringOrMissing`. The code was right |
| The two tests cited for bounded page cost and scan memory asserted neither bound | Reading every cited test | The guarantees cite the tests that do |
| Another test process took the port of a killed node | A failure of `TestRequestRateWithoutQuorum` | `localcluster` reserves its ports |

The benchmark's allowance for clock drift during an offset measurement is no looser than it must be. If the writer reads its
clock at the start of a call of length d, and that clock runs fast by r, the offset at the end exceeds the
measured one by exactly r × d: 0.5 µs for a call of 1 ms. `TestClockOffsetBoundsAreAttained` shows both bounds to be tight.

## Results

| Commit | Run | Faults | Answered calls | Records in pages | Finished scans | Violations |
| --- | --- | --- | --- | --- | --- | --- |
| `6df4bf6` | 10 minutes | 259 | 892,336 | 11.7 million | 1,892 | 0 |
| `32abbdf` | Three at once, of 3 minutes each | 188 | 390,313 | 5.5 million | 867 | 0 |
| `5421200` | Three at once, of 11 minutes each | 770 | 2,795,529 | 36.6 million | 5,985 | 0 |
| `afd7dc9` | Three at once, of 10 minutes each | 682 | 2,426,578 | 31.5 million | 5,057 | 0 |
| `bd4995b`, after the last fix | Three at once, of 10 minutes each | 691 | 2,466,295 | 33.0 million | 5,143 | 0 |

Eight other runs of 4 to 12 minutes on commits from `72417aa` to `d8238e5`, one with the race detector in the servers, also passed.
The simulation found three faults of liveness at the same time: see `simulation.md`.

`BenchmarkFailover` at `73665ab`: 3 nodes and 4,096 closed-loop writers of 1 KB share 5 cores and a busy disk, at 18,000 to 59,000 puts/s
before each failure. A figure is the longest gap in one partition's acknowledgements, in the 4 s after the failure. No put failed.

| Failure | Limit | Gaps in seconds |
| --- | --- | --- |
| SIGKILL | 1 | 0.12, 0.97, **1.14**, 0.38, 0.65, 0.50; and ten more from 0.15 to 0.94 |
| SIGSTOP | 3 | 1.72, 1.66, 1.62, 1.66, 1.67, 1.91 |
| Rolling restart, until the node is ready | No failed write | 0.06 to 0.24 for six nodes |

At this load, gaps of up to 1.6 s also occur without a failure, the longest just after leaderships move to a node that has restarted.
In the ten later runs, the longest gap began at the kill three times (0.15 to 0.54 s), and otherwise 1.8 s or more after it.
The cause of those stalls was not isolated. With 8,192 writers, one of nine gaps after SIGKILL was 1.5 s, and none of six
exceeded 0.57 s on tmpfs. With 512 writers, no put took over 0.21 s in the 4 s after SIGKILL.

## Faults on separate machines

`bench nightly --profile faults --external-faults` on six 2-core machines at 3,000 writes/s, with a fault about every 13 s: power loss on one node and on all, two-way and
one-way partitions, pauses and a slow disk.

| Commit | Length | Result |
| --- | --- | --- |
| `72417aa`, with packet loss too | 9 minutes | 0 violations |
| `24d1fe9`, with a destroyed node: three clusters under one schedule of faults | 10 minutes each | 0, 0 and **2** violations |

The first of the two was `undecided`: the search for a linearization of 203 operations timed out. That cluster had 326 writes of unknown outcome, against 1 and 6 in the others.
The report was not kept, so the second one's rule is unknown. Afterwards `cluster check` found the replicas of every partition equal in all three. That run is not a pass.

A harsher run of 20 minutes reproduced it: 130,003 unknown outcomes, 19 keys `undecided`, and no violation of any other rule. The ten histories that its report kept are all linearizable, and the search of
`benchmark.md` decides each within 32 ms. That makes `undecided` the likely second violation too, but does not prove it.

Two continuous runs followed, with a fault about every 15 s: the kinds above, packet loss, lost replies to the writer, and a node destroyed after 10 minutes. For 100 s after that, no node lost power,
since a restart before the repair would have needed `node declare-lost`, as it did in the run of 20 minutes. Operations time out after 5 s, and most partitions and power losses last longer.

| Commit | Minutes | Records scanned | Passes | Moves; splits | Unknown outcomes | Violations | `cluster check` |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `379da96` | 32 | 227 million | 1,080 | 422; 492 | 228,784 | 0 | 529 partitions equal |
| `bd4995b` | 31 | 223 million | 1,056 | 405; 476 | 201,472 | 0 | 513 partitions equal |

After pages began to carry recent routes, 200 more simulation seeds and 2 minutes of `test/promises` passed.

## A second reading of the guarantees

Each cited test was read. At `bd4995b` all of them exist, as does each test that `planted-bugs.md` names; the bugs were not planted again. Four gaps were closed.

| Gap | Outcome |
| --- | --- |
| "One failed node costs no availability" had no test under random faults | The simulation checks it, and found a failover of 25 s: `simulation.md` |
| The test of versions across a recovery lost no write, so it passed without the gap in versions | `TestRecoverOnSurvivorThatMissedAMove` loses one. Recovery had further faults: `recovery.md` |
| "Outcome unknown" also follows from clocks that differ by more than 5 s | Stated as a limit |
| The guarantees omitted the target for write latency, and a scan's progress beside an unavailable partition | Added |

Two changes to tests were reviewed independently of their author.

- **The count of leader latencies** in `TestWorkersAcceptACorrectStore` now subtracts unsent writes. It is still an exact equality, and fails
  when some sent writes get no leader.
- **The linearizability search with many unknown outcomes** agreed with an exhaustive search on 1.6 million random histories of up to 14 operations,
  16% of them invalid, and on 60,000 that were padded to cross segments. It accepted none that the earlier search rejected. It rejected 40,288 that the earlier
  one accepted; the smallest have a condition on a version that nobody had returned. `TestCheckLinearizabilityEqualsExhaustiveSearch` keeps the comparison,
  and failed for each of four planted bugs.

## The restart protocol

The check now also reboots nodes, restarts them beside a dead one, clones them, and makes operator mistakes.

| Commit | Faults | Minutes | Injected | Answered calls | Records in pages | Finished scans | Violations |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `d1a6705` | The new ones, without "old disks in turn" | 6 | 40 | 305,292 | 6.1 million | 959 | 0 |
| `44c002f` | All | 9 | 92 | 519,760 | 8.5 million | 1,341 | 0 |
| `fa641ce` | All | 11 | 130 | 1,122,893 | 16.7 million | 2,604 | 0 |

Random faults found none of the faults below. Each came from a directed run on real processes, most after reading the rules.

| Steps | Result | Outcome |
| --- | --- | --- |
| Restore three of four disks one after another, each after the last is repaired | 69 of 200 writes lost | Fixed. "old disks in turn" fails on `d1a6705` in its first round |
| Restore a witness that holds no replica, and then a voter; or restore one zone | 200 of 200 lost | Fixed: `restart-protocol.md` |
| An old disk without its lineage file | 200 of 200 lost | Fixed |
| A restart beside a dead node and one with a blocked port | 4 of 20 partitions wait | Fixed |
| Two of five nodes are cut off for a minute, and one of them dies | 6 of 20 partitions wait | Fixed |
| The controller's port is blocked, and the node that it asks for a connection dies | It marks every node as down, and stays the controller | Fixed: down nodes are asked last |
| Three nodes: a reboot in the first minute of an outage, or a second failure as a longer one ends. Any size: a reboot of all, with one missing | Partitions wait | Stated in `docs/restarts.md` and `docs/guarantees.md` |
