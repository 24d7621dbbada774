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
| No test showed that a node with a missing or recovering voter is not ready | Searching the tests | `TestNodeIsNotReadyWhileAVoterIsFencedOrMissing`. The code was right |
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

## Overlapping outages, and jobs as users run them

Two faults were added: two outages in a row, with service required during the second; and outages of any number of nodes in random order,
with reboots and one old disk. `-seed` selects the node counts and the order of faults, but not the timing. The runs shared 10 cores of a busy machine.

| Commit | Seeds | Minutes each | Faults | Answered calls | Records in pages | Finished scans | Violations | Failed rounds |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `e99fdd4` | 73101, 73102; and 73103 with only overlaps and operator mistakes | 15 | 335 | 2,872,080 | 71.6 million | 7,626 | 0 | **1** of 38 |
| `e99fdd4`, with the change below | 73104, with only corruption and kills of several nodes | 7 | 147 | 387,954 | 9.5 million | 981 | 0 | 0 of 7 |
| `805e505`, after four more changes to the product | 73105 to 73107 | 3 | 78 | 712,693 | 18.2 million | 2,048 | 0 | 0 of 9 |

The failed round, the first of seed 73102, did not recover; its history had no violation, and its counts are left out. On three nodes, "corrupt disk" had damaged
an identity file. "Kill two" then restarted that node, which started empty, and rebooted another. That is a documented wait. By hand, `195fd36` waits there too,
and `--trust-disk` ends it. Sparing the other nodes a reboot would have removed the case, so the check keeps it and requires that `--trust-disk` ends the wait.
Seed 73104 reached it six times.

Scripts also ran the real commands twice, late, killed, suspended, against the wrong cluster, with restored files and disks, and across an upgrade and a rollback.
They followed the guides to copy, import, audit and backup literally. As before, the faults came from such directed runs.

| Steps | Result | Outcome |
| --- | --- | --- |
| Restore a disk, and copy its old boot marker over the present file | 100 of 100 writes lost | Fixed: `runtime-directory.md` |
| Restore or recover the source between two nightly copies | Exit 0, and the 500 lost records deleted from the destination | Fixed: `destination-lock.md`. Another 102 copies across restarts, splits, moves and old disks met no false refusal |
| Kill a copy after its first lock, write, and rerun it | Exit 2, with a lock left that the message did not name | Fixed |
| Sort a holds file in which one key has a space | Exit 0 without that hold | Fixed, except for a key such as `my trip.jpg` alone on its line: `ambiguous-input.md` |
| Concatenate CSV files with different extra columns | Exit 0 with the header as a record | Fixed |
| Import a directory that has `a.csv~` or `b.csv.part`, or CSV with a row of dashes below its header | They load as data | Not changed |
| Export under writes | The printed count leaves out the keys that the catch-up adds, so `verify` prints more | Not changed |

## Staged snapshots, encoded rows and runs over records

The changes in `257cde2..2c3e590` were read for lost data, wrong answers and erased values that stay. Key filters, encoded rows and their symbols, runs over
records, the cache of spliced blocks, gets without a commit and idle replicas showed no fault. Staged snapshots had four, all of erasure. Each has a test that failed before its fix.

| Steps | Result | Fix |
| --- | --- | --- |
| Resume each interrupted transfer within a second | Only maintenance checked the age of a prefix, and never saw it suspended. 34 dead values outlived `purge-after` | A resumption checks the age too |
| Interrupt a transfer before its first segment, or refuse it at its end, on a node with no replica | The node reported its purge as done while Pebble's tables held 87 of 100 values | Every discarded snapshot requests the final purge. That purge no longer discards the prefixes of other transfers |
| Ask a node that only receives a snapshot whether it is purging | It was not, so a decommission could end during the transfer of a move that had been rolled back | The transfer counts |
| Install a snapshot with an empty segment after 48 epochs | The segment was too old for the epoch to end, and only the end of an epoch renews a segment without rows. Pebble then freed nothing until a write reached that segment | The limit counts only segments that a rewrite can renew |

The last fault had a second effect: writes after an installation went to the epoch in which the transfer had begun. After 36 epochs, they counted as overdue and slowed
all writes. Installed segments now get a delta of the current epoch. Rows that the transfer itself stored keep their age, because the disk has kept every epoch since.

A temporary stress test gave three stores the same writes and runs, while other goroutines read keys, rewrote segments, ended epochs and dropped filters. One store moved a span
with interruptions and crashes. 185 seeds, 12 of them with the race detector, installed 1,319 snapshots, 881 of them resumed, and every get and page was right.

## After the changes to routing, repair and the gateway

The three runs shared 8 cores with a long simulation. Seed 84103 had only overlapping outages, old disks from an outage or in turn, trusted disks and operator mistakes.

| Commit | Seeds | Minutes each | Faults | Answered calls | Records in pages | Finished scans | Violations | Failed rounds |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `eef3501` | 84101, 84102, 84103 | 15 | 383 | 2,324,281 | 58.2 million | 5,921 | 0 | 0 of 40 |

Each of the 20 kinds of fault occurred at least 8 times, 50 faults were overlapping outages, and 77 were a wrong directory, a clone or a false loss. There were 206 reboots, 1,631 moves and 1,256 splits.
All 17 tests of `test/upgrade` passed on that commit, and none was skipped.

The check still has no forced recovery, network partition, power loss, TLS or job, and measures no latency, memory or request rate. The guarantees name other tests for those.

## A following copy that verifies its source

This round, at `e460936`, was stopped early because a directed run lost a record. It is not a pass. The stopped runs printed no counts of calls, and only their finished rounds are given.

| Run | Rounds | Faults in the rounds that recovered | Violations | Failed rounds |
| --- | --- | --- | --- | --- |
| `TestPromises`, seed 95101, for 14 of 20 minutes | 12 | 110, of 18 kinds | 0 | 0 |
| The same load, with jobs and power losses | 4 | 11 | 0 | **3** |
| The same, with a sync after each restore of a disk | 1 | 9 | 0 | 0 |

A temporary test ran `copy --follow` and `export --follow`, killed and suspended them, and compared each `cluster get` with the last `cluster set`. A round that recovered ended with a cut-over,
a further copy, and six `--at` states that were checked against the history. For a power loss, the node's ext4 image was copied without its dirty pages.

In each failed round, a power loss followed the restore of an old disk, and a node then quarantined a log with an invalid header. The test had not synced the restored files, which is the
likely cause; one round with the sync does not prove it. The copy exited 3 there as unavailable, and never reported lost writes.

| Directed run | Result |
| --- | --- |
| 600 partitions: a following copy takes one write, and is killed, resumed and killed. Restore every disk of the source, write 20,000 keys, and resume | **Exit 0, and the lost record deleted from the destination**, in 4 of 4 runs. The checkpoint keeps 256 heads of the source. With every head kept, 3 of 3 runs exit 3 |
| The same restore with 4 partitions, and a suspended or killed copy, with and without splits; or a new copy after a finished one | Exit 3, or 2 for the new copy. The record stays |
| Resume after 126 to 150 changes of the leader, around the limit of 128 branches | No false report, and equal at the end |
| Follow through 44 restarts with either the last release or this build | No false report, and equal at the end |
| `cluster get` from a deposed controller, and from one without a quorum, five times each | The new value, and the warning |

All 18 tests of `test/upgrade` passed, and none was skipped.

### After the fix

The same harnesses ran on `80e7293`, beside a simulation that took every core.

| Run | Rounds | Faults | Calls; page records, millions | Violations | Failed rounds |
| --- | --- | --- | --- | --- | --- |
| Jobs and power losses, with the sync | 11 | 145 | 0.88; 17.9 | 0 | 0 |
| `TestPromises`, seed 6601707670485228901 | 9 | 84 | 0.55; 11.9 | 0 | **1** |
| The same seed, with the test changed as below | 9 | 104 | 0.71; 14.4 | 0 | 0 |

All 11 cut-overs were equal, and all 66 `--at` states were right.

In the failed round, neither a node nor its clone exited. The fault before had flipped a bit in the identity file of the running node. Both copies quarantined their data and joined as nodes 6 and 7, which is right.
The test now restarts a corrupted node before it clones it, and its assertion is unchanged. No second reader has checked that change.

## Partitions, power losses and TLS, through every interface

No earlier check of cuts, holds, atomic batches, five replicas and `cluster recover` on real processes had network partitions, power losses or TLS.
This one was written from the documents, with its own recorder, model and key order. It needs root, and is not in the repository.

| Part | Method |
| --- | --- |
| Nodes | 3 to 6 with TLS, each in a network namespace, on ext4 or XFS on a loop device. Partitions split and move throughout |
| Network | nftables drops packets: two sides, one node also beyond its lease, one direction, one link, random links, replies to clients, 12% of all |
| Power loss | The node leaves the bridge and is killed. Its file system is shut down without a flush, and its boot marker removed. One node, a zone, a majority, all, and the jobs' host |
| Other faults | Kills, pauses, old and empty disks, flipped bits in block files, maintenance, a decommission, and changes of `replicas` |
| Clients | Go, HTTP, gRPC, both through a gateway, Python and the command line; and the Go client, Python client and command line of 0.3.0 |
| Upgrade | From 0.3.0 with running jobs of 0.3.0, two rollbacks of a node, faults in between, and then the rise to level 2 |
| Stored data | Each of the three releases writes data directories, exports, tokens and checkpoints of killed jobs, and the later two watermarks. This build opens and resumes them |

| Promise | Check |
| --- | --- |
| Linearizability, conditions, versions, `add`, atomic batches, `GetMany`, holds, `delete --prefix`, errors without effect | One search for a linearization of each tag, which has six keys and a hold, and of each untagged key |
| Complete pages, tokens, checkpoints, filters, change scans | Pages must cover the range once. Each is a read of every key of its interval, omitted ones included. For a change scan, the applied result is |
| Cuts, exports, increments, continuous states and restores are states that existed | Each is a read of every tag, no earlier than the sending of its newest write. Two scans of one cut are equal |
| Cut-over | The destination, which has faults of its own, is a read at the end, with its holds. No write succeeds after `read-only` |
| An audit of unchanged keys has no finding | It runs every few seconds |
| `cluster recover` | A quorum `present` loses nothing. A `lost` interval returns to one of its states after the printed time. `FindRollbacks` and an export notice |
| One failed node, or two of five replicas, fail no call | No call of a Go client with a timeout of 8 s fails, in faults of up to 19 s |
| The cluster repairs itself | It is healthy within 90 s, `cluster check` passes, and no node logs an error that no fault explains |

**That it can fail.** Each run plants 31 kinds of violation in one record and 30 in another, and all were reported. It also failed on two servers with a planted bug:
a log that is never synced, and a leader that reads without a quorum. Porcupine had not finished after four minutes, because long scans multiply its states.
The search that replaced it takes each legal read without a branch, and needs seconds.

| Commit | Faults | Calls | Unknown outcomes | Records in pages | Scans; change scans; cuts read | Exports; continuous states; restores; cut-overs | Violations by clients' records |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `1d51fb8f` | 261 | 785,182 | 2,674 | 15.2 million | 634; 1,025; 294 | 323; 96; 6; 2 | 0 |
| `90558a5a` | 282 | 1,014,627 | 2,438 | 19.2 million | 802; 1,221; 375 | 402; 96; 6; 2 | 0 |

Each run took under 10 minutes on 16 busy cores, and passed 307 checks of stored data. An earlier run of 4.5 minutes with the race detector found no race.
The second run **failed** its rule for logs: two replicas logged that they were rebuilt, after a condition had read a block that the check had damaged.
The rule knew only the message of a patch. It now accepts those two during that fault, and three further runs of that part, of 75 s each, passed. No second reader has checked that change.

| Finding | Outcome |
| --- | --- |
| One `delete_prefix` of Python applied twice. An abandoned attempt could also apply after a success, as could changes of holds | [Fixed](../bugs/python-repeats-a-prefix-deletion.md) |
| An atomic batch that a hold refuses lists no failed condition | Stated in `docs/holds.md` |
| After a recovery, nodes logged a replaced replica as damaged | The message names both cases |
| A Go put of a held key, sent just as its leader fails, can take 5 s and end as "outcome unknown" with the hold as its reason | Not changed: the answer is safe, and the put would have been refused. The check exempts it. No other put or get took over 3 s beside a tolerated fault in these two runs |
| A recovery kept a put's uncommitted first attempt, whose version is lower than that of its acknowledged retry | The output lists such keys. The check exempts a tag or key that deviates only if it is listed: 22 and 10 in the two runs |

**Not covered:** a disk's volatile cache, since a direct write reaches the image at once; delays and clock faults; object storage; Arrow streams; `--new-cluster-id`; a restore of every disk;
and latency, memory and request rates. The data was about 10,000 keys, and the load 200 to 500 calls a second.
