# The simulation, and what it found

## Problem

The promises break in interleavings that tests on real processes reach about once a day: a power loss
in the middle of a move, an old disk behind a network partition. They need thousands of runs.

## Design

| Option | Outcome |
| --- | --- |
| One goroutine that delivers every event in seeded order | Exact replay, but Pebble, the client and the control plane would have to be left out or rewritten |
| **The unmodified `server.Run` under `testing/synctest`** | Chosen. No exact replay, so every run writes a full trace. About 3 CPU-seconds for 30 virtual seconds |

- **A crash is a copy of the disk.** A goroutine cannot be killed. The machine continues with a crash
  clone of the disk, and the old process, cut off from the network, shuts down unobserved. That also
  tests shutdown at arbitrary moments.
- **One process for each seed.** A panic in a node would otherwise lose the seed and the trace.
- **Races need time.** A page is built in zero virtual time, so no split could overlap it.
  `internal/testhook` marks the windows, and the simulation sleeps there.
- **A watchdog in real time.** Virtual time stands still in a busy loop or behind a `sync.Mutex`. The
  first runs hung because syncs inside `pebble.Open` were delayed under Pebble's mutex. The watchdog
  then found three real busy loops.
- **Directed faults beside random ones.** The lost write below came from the one scripted fault: two
  nodes are cut off, take writes, and then one of them is rolled back and isolated from the other.

## Bugs found

| Symptom | Cause | Fix |
| --- | --- | --- |
| **An acknowledged write was lost**, once in 700 runs | See below | Tombstones; the fence needs a quorum of voters that are not lost |
| Panic in a compaction after one flipped bit | Pebble takes any invalid manifest record for a torn end. It opened an older state and reused sequence numbers, which could also have hidden writes | `checkManifest` before Open |
| A partition stayed under-replicated | The leader had truncated its log past a follower's match index, and the follower, being current, refused every snapshot | The refusal counts as an acknowledgement |
| 128 partitions for 260 KB | One record above `split-size` has no median, so the split halved the hash range, 64 times | Automatic splits need a median |
| Partitions stayed unavailable after a table was corrupted | Pebble skips compactions around a corrupt table, so the check after a failed compaction never ran. Level 0 filled, and the flush that installs the repairing snapshot stalled | The health monitor fails the store, and the node rebuilds |
| Busy loops on a failing disk | Pebble retries flushes, compactions and table statistics without a delay. After a manifest error, `pebble.Open` never returned | A delay after each failure; `absorbingFS` turns manifest errors into a failed store |
| Panic on a failed directory sync | Pebble's marker code panics | `absorbingFS` |
| Panic, and a leaked goroutine, after a failed Open | Open started a compaction and a scheduler timer, and then closed the file cache | No compaction before Open returns; no timer |
| A node exited at every start after one flipped bit | A damaged version in the identity file passed for a newer format. Damage to Pebble's options file or a missing table was not classified as corruption | The checksum covers the version; both now set the data aside and rebuild |

One failure was the test's: it restored the disk of a decommissioned identity and expected it to serve.

### The lost write

A partition had the voters 1, 2 and 3. Node 1 lost its disk and was replaced by 5, and replica 2 moved
to 4. Later 3 and 4 acknowledged writes that 5 lacked, 4 was cut off, and 3 restarted on a disk from
before all of this.

Replica 3 probed the voters of its old descriptor. Node 1 was lost, so it did not count. Node 2 answered
that it had no such replica, which is also how a damaged replica asks for a snapshot. So 3 sent its old
state to 2, the resurrected replica answered the probe, and 3 passed its fence on its own evidence. It
then voted for 5. With both old peers merely moved away, it would have resurrected both.

A removed replica now leaves a tombstone with its ID, written atomically with the deletion, and a
snapshot for that ID is refused with the newer route. Reading the fence again showed a second way in: with
both old peers lost, there was nobody to ask and the fence lifted at once. It now waits until it learns
a descriptor in which the voters that are not lost form a quorum, from the directory or from any newer
replica that contacts it.

A third way remained: one old peer is lost, and the other never learned of any later change and still
holds its outdated replica. `old-disk-fence.md` has its fix, and the limit of that fix.

## Result

After these fixes, 6,500 runs in three batches had no failure: seeds 10,000 to 11,999 at commit
`44395f1`, 1 to 2,000 at `922c7e2`, and 20,000 to 22,499 at `42032be`. The second batch took 75
CPU-minutes. It checked 5.4 million answered calls, 2.1 million pages and 73,013 complete scans,
across 22,632 splits and about 20,000 faults.

| Race | Times in that batch |
| --- | --- |
| A split during a page | 800 |
| A replica's removal during a page | 470 |
| Ownership lost between a page's barrier and its view | 3,986 |
| A file rewrite during a page | 5,201 |
| A snapshot across a split | 1,169 |
| A follower that had lost acknowledged entries | 1,358 |

## Three rare faults of liveness

Seeds 1 to 2,400 had one failure at `6df4bf6` and two others at `d8238e5`, after 3,300 runs on earlier commits had none.
None gave a wrong answer, but no cluster recovered by itself. Each now has a directed test that fails without its fix.

| Symptom | Cause | Fix |
| --- | --- | --- |
| A joined node was missing from the directory | A controller restarted in the same term, and read before a write that had timed out was committed. That write had an older version than the next one, so nobody published it | A controller writes before it reads |
| A partition had no leader | The outgoing replica had applied its demotion and had the longest log, and another old voter was lost. The others were still joint and needed its vote, and a learner cannot campaign | The demoted replica sends them a snapshot |
| A whole cluster waited for one node | Its disk was a copy from just before it joined. It needed the system partition to learn its ID, and that partition waited for it | Any member answers a registered store |

At `32abbdf`, with all three fixes, seeds 1 to 2,080 had no failure: 5.8 million answered calls, 2.2 million pages and 53,503 complete
scans. A seed does not replay, and each fault above appeared once in about 8,000 runs, so others as rare may remain.

## Failures that do not end

Every fault ended before liveness was checked, and clients waited up to 30 s. So no run showed that one failed node costs no
availability, none ran `partition recover`, and a failover of 25 s would have passed. The write throttle had run for 0 s in 500 seeds.
A run now ends with the failure of one node under a bound of 8 s, and then the permanent loss of one node or two. One more fault limits
the store's write rate. A seed costs about 4.5 CPU-seconds instead of 3.

| Symptom | Cause | Fix |
| --- | --- | --- |
| No leader for 25 s after a crash, once in about 5,000 runs | The leader's last message and the end of its second connection came in one round. Raft took the message, but the failure handler still saw no leader, and a suspicion is raised only once. The follower then ignored the other's pre-votes | Each tick forgets a leader whose node is suspected |
| `partition recover` refused for ever, in 10 of 300 runs in which a survivor may be cut off for up to 6 s before the loss | See `recovery.md` | Partly |
| Each `partition recover` took over 3 s, in a run of 120 s with epochs of 4 KiB | Dropping an epoch deleted the range from epoch 0, and a flush writes one table for each epoch that a deletion covers. That cost grew for the life of a store | The deletion starts at the oldest epoch that has rows |
| "Outcome unknown" for a write during a failover | The next leader's clock was 8 s behind, and an earlier attempt was still pending. A new request ID could apply the write twice | None: the guarantees now state this limit |
| Virtual time stood still, once | The test's: `MemFS.Lock` takes a read lock twice, and deadlocked with `CrashClone` | A mutex around both |
| Two nodes were lost at once, in a run of 120 s | The test's: a `declare-lost` timed out on a stalled disk, the cluster looked repaired, and the request took effect after the next loss | After such a timeout, the run loses no further disk |
| Repair after the loss of two nodes took over 90 s, in 2 of 400 runs | The test's: 61 and 80 partitions each needed two snapshots, which it delays by up to 2 s. The count fell steadily | That one timeout grows with the partitions |

Other distributions paid more than more seeds. A fault every 0.2 to 0.8 s with a lighter workload found the failover and the standstill, and
runs of 120 s with faults of up to 45 s found the cost of epochs. 1,000 runs with 7 to 13 nodes, where the directory relay has two levels, found nothing.

## The final runs

About 13,000 runs in those distributions preceded these, which use the committed one.

| Commit | Seeds | Failures |
| --- | --- | --- |
| `5421200` | 900,000 to 902,999 | 0 |
| `379da96` | About 1,000 from 910,000, stopped for the fix | 1 |
| `afd7dc9`, with that fix | 920,000 to 922,999 | 0 |
| `bd4995b`, after the last change | 930,000 to 932,999 | 0 |

The last batch checked 10.0 million answered calls, 3.6 million pages and 88,508 complete scans, across 59,319 splits and 29,911 faults.
It then made 2,409 failovers, 1,193 permanent losses of one node and 1,216 of two, and recovered 14,766 partitions.

The one failure gave no wrong answer. A node lost power while it received snapshots, and restarted without those replicas. `cluster status` counted every voter
that answered and was not recovering, so it showed no under-replication. The test then cut off a second node, and a partition had no quorum. A node now lists
the replicas that it serves, and `TestVoterWithoutReplicaLeavesPartitionUnderReplicated` checks the count.

The replicas had stayed missing for 60 s, because a sender notices a recipient's power loss only at `snapshotIdleTimeout`. That delay remains.

## Invariants of state, and a mix for each seed

Over 30,000 seeds had run before the release, and it could still lose writes. Three causes:

- A history shows a forgotten entry only if further faults lose it, and a client reads it before the next put.
- The faults were missing. No operator made a mistake, no sync failed as on Linux, and `vfs.MemFS` made a killed
  process's unsynced writes durable, so a kill followed by a power loss tested nothing.
- A fault came every 1 to 5 s, with equal weights, so chains of three related faults were rare.

| Option | Outcome |
| --- | --- |
| Assertions in the replica | They know only what the disk remembers, which is the thing in doubt |
| Decode Raft messages in the network | No hook needed, but it sees neither logs nor fences |
| **One hook after each Raft step, and a checker outside all nodes** | Chosen. One nil check in production |
| "A replica holds its last acknowledgement" | False in plain Raft: a later leader may replace it. The checker takes the lesser of the acknowledged index and that term's commit index |
| Wrap `vfs.MemFS` to fail syncs | It has no dirty pages, and a clone cannot keep them. `simdisk` replaces it |

Seeds that failed before each fix, or with the fix removed by a temporary patch:

| Fault | Selection | Failed | Check |
| --- | --- | --- | --- |
| A lost voter counts as an answer | `-faults pause -scenarios outdated` | 4 of 8 on the old fence; 13 of 24 with that rule put back into the new one | Outside its fence |
| A rebuild discards acknowledged entries | All faults | 3 of 2,000 | Outside its fence |
| The same | Read errors, partitions, crashes, pauses and backlogs | 0 of 200 | |
| The same | `-faults lagging`, with ordinary delays | 0 of 100 | |
| The same | `-faults lagging`, with the installation delayed by up to 6 s | 2 of 100 on the old fence; 2 of 200 with the fix removed | Outside its fence |
| The log trusts pages of a failed sync | A share of all syncs fails | 0 of 48; see below | |
| The same | `-faults 'failed syncs'`: one to three syncs, often of two pages or more | 15 of 24 | Intact disk; data set aside |
| Frames have no checksum | All faults | 14 of 60 | Different entries at one index; panics |
| A clone shares a quorum | All faults | 2 of 100 | Different entries; a leader lacks an entry |
| An unknown stamp is not taken for a fork | `-faults pause -scenarios newer` | 9 of 24 | Outside its fence |
| A wrong directory, a loss declared through a cut-off node or after a restore, a clone that keeps running | Their scenarios | 8 of 8 each | The scenario |

Two mistakes. The first 48 runs of failed syncs used a commit that already had the fix, so they say nothing about that
variant. And the first removal of the lost-voter rule went unnoticed: once clients could tunnel, the scenario's client reached the current
replicas within a second, and the partition was healed before the old disk had started. A scenario decays silently; only removing its fix shows that.

### What they found

None of these gave a wrong answer.

| Symptom | Cause | Fix |
| --- | --- | --- |
| A client never reached a node again, in 3 of 800 runs | A clone's address reached it as a hint. The controller never recorded that address, so no later version corrected it | A request names the hinted nodes |
| An old disk waited for a voter that was up | Only the fence's descriptor named that voter, so it never got the stamp | It now gets it |
| A partition with two intact replicas stayed down | An exclusion could not end, because one witness was lost and one decommissioned | Exclusions are renewed |
| A partition stayed down after a power loss | All voters had lost the commit of a move's last step, and waited for the demoted replica, which was already deleted | Its tombstone proves that step |
| A clean restart during a zone outage never served | The only live peer had just restarted, which reset the others' silence, so the stop named dead witnesses | Witnesses are judged by their whole silence |
| A partition stayed down, named no node, and `--force` could not help | A replica was catching up to the answer of a voter whose disk then failed | That answer is forgotten, as a restart would |
| A reboot 5 s after a peer's death waited, among four nodes | The fourth node was neither a peer nor in the zone, which left a sole witness | Any node can be one of the first three |
| Each write took 300 ms for as long as a node was cut off, and with skewed clocks failed | The client had its directory from that node. Its hedge reached the new leader directly, so no redirect named it | A successful write does |
| A batch of over 128 KiB made no progress during a repair | Bulk writes stopped at the backlog level at which received snapshots settle | They keep 256 KiB/s |
| A node on a full disk hung for a minute, and exited | A flush waited in Pebble's write stall after the store had failed | The stall ends with the store |
| A returned node waited for a dead one, in 1 of about 25 runs of that scenario | It had missed a split, and the right side arrived by snapshot behind a fence | The evidence of an intact disk covers it |

Five failures were the test's. It required acknowledged entries of a fenced replica whose rebuild a restart had interrupted.
It lost a second disk before the system partition was repaired. It expected the status to show a slow disk
and a blocked port on a node without replicas, which syncs no log and has no peers. It rebooted two of three survivors 0.2 s apart, which is a simultaneous reboot by design.

After the last of these fixes, seeds 24,000 to 25,499 had no failure, on five commits from `ad2d0d5` to `7983c60`, at 3.5 CPU-seconds a seed.
Until then a new liveness fault appeared about every 500 seeds, so rarer ones probably remain. 100 runs with 7 to 12 nodes found nothing.

## Open: about 1 in 700 fresh seeds fails

Of seeds 100000 to 119999 at `64c694e`, 33 failed. Of the range from 200000 at `efe9cb0`, 24 had failed when the run was stopped, with 18,750 or more seeds done.
None is fixed. The causes below come from reading traces, not from reruns.

| Seeds | Symptom | Probable cause |
| --- | --- | --- |
| 113051; 213861 | Stale reads after two nodes were destroyed and `partition recover` ran | In 113051, a move promoted a learner whose last write was 5 s old and removed the old voter 0.2 s before the loss. The guarantee allows that loss, but a move should not lower redundancy: promote only a learner that has caught up. 213861 is not analysed |
| 109357, 109753, 113856, 113895, 117356, 119588, 119826, 105743 | Not every key is written within 8 s | The write throttle, with 50 KB values and mostly 4 KiB epochs. Rerun after the fix of the sublevel stall in delta-compaction.md |
| 101869, 101924 | The system partition is unavailable 200 s after the faults end | Unknown. A member's address answers with node ID 0, and a decommission is pending |
| 104189 | No quorum for 8 s | The leader died just after a split that a follower had not applied, and the follower refused the right side's snapshot |
| 101536, 116572, 118858 | `ErrOutcomeUnknown` after a clock step | Documented behaviour that `checkEveryKey` does not retry. The client also does not wait for hedged attempts |
| 101767 | The controller does not answer | `CallLeader` spends 2 s on each silent member |
| 109524, 119339 | A rebooted replica stays fenced beside a voter that lost its disk, and the status names no awaited node | `ListAwaitedNodes` can be empty while no rule of the fence holds |
| 102492, 102946, 104170, 105472, 106608, 108538, 108568, 108832, 109978, 110054, 114694, 115035, 115283, 115343, 119764 | Those that were read are liveness failures, mostly stuck partitions | Not analysed |
| 201157 | **After disk errors and a power loss, a replica restarts without entries that it acknowledged** | Not analysed. The replica was fenced, and no client saw a wrong answer |
| 201460, 201564, 201696, 203259, 203665, 204721, 204865, 204966, 207591, 207640, 208692, 210085, 211489, 211725, 211986, 212532, 212613, 214116, 214175, 216405, 218018, 218173 | Reads or writes miss their deadline, or nodes are not ready after the faults end | Not analysed |
