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

## At the release: about 1 in 700 fresh seeds failed

Of seeds 100000 to 119999 at `64c694e`, 33 failed. Of the range from 200000 at `efe9cb0`, 24 had failed when the run was stopped, with 18,750 or more seeds done.
None was fixed then. The causes below come from reading traces, not from reruns; the next section has the outcome.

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

## With exact replay

`exact-replay.md` has the method. The configurations of the 57 seeds above, and of 400001 and 500589, ran with four schedules each:

| Code | Failed of 236 |
| --- | --- |
| `2d80eea`, before any fix | 27 |
| `9e1a05c`, with the faults and scenarios of the release | 0 |

By their messages, 24 of the 27 were the test's own.

| Fault of the test | Replacement |
| --- | --- |
| 21 times, writes missed their bound. The delay in every second file rewrite, with epochs of 4 KiB, was a backlog on every node, and the throttle rightly slowed writes | That one delay stops while a timed write runs. No bound changed |
| 3 times, the last write of every key got the documented unknown outcome after a clock step | It is repeated while a clock is wrong, within the same 30 s |

### The liveness check and `--force`

Any earlier reboot of any machine had permitted a forced loss, so no needless wait beside a destroyed node could fail a run. Now each waiting partition needs a voter
that had not passed its fences since its reboot. That rule took four corrections, each from a seed: it missed a demoted replica, a draining node, a replica that had
passed its fence but not replayed its log, and a node that the directory lacked.

A fifth was a wrong step. A witness's reboot can keep two voters apart that never rebooted, and the check at first permitted `--force` for that. A review pointed out
that the docs promise a remedy that risks nothing, so the check now restarts the named nodes with `--trust-disk`.
It first recognized that wait by the absence of a fence, but a restarted voter that excludes the other stays fenced too. It now looks at the exclusion itself.

A further rule refused `--force` after a reboot with enough witnesses. No seed of 500 with only those faults reached it, so it was removed. The scenarios check that case, with no help.

### What fresh seeds found

None of these gave a wrong answer. Each has a directed test that fails without its fix. Those of fences and exclusions are in their own entries.

| Symptom | Cause | Fix |
| --- | --- | --- |
| A repair stood still for 60 s | A snapshot's recipient lost power and was back within 3 s, so it counted as alive. The sender only read, and so got no reset | A stalled transfer ends if its peer has been out of contact at any time since its last progress |
| And then for 30 s more | The restarted learner waited for the dead voter. The early rollback needed an acknowledgement from it, which a new leader never gets | Its fence probe counts too |
| After a plain restart, a node waited for a dead voter | One save of its lineage failed after the rename, and the next attempt overwrote that revision in the boot marker | After a failed save, the file is read first |
| No leader for 25 s, once in about 10,000 seeds | A follower missed an election, and its former leader was then removed from a live node. When the new leader died, the follower ignored every pre-vote | It asks its leader for a heartbeat, and forgets it after a second |
| A repair chose a node that had been decommissioned a second before, once in about 20,000 seeds | To the planner, any evacuated node that was up was a draining one, which may take a replica that no other can. Its operator was about to wipe it | A removed node is no target. The first fix took it for down, and so left a partition unrepaired whose quorum needed it |

For the missing leader, forgetting the leader after any ignored pre-vote would have let one cut link replace a healthy leader every second. The request is a pre-vote of
the follower's own, to which every release already answers with a heartbeat.

## A restored destination that waits

Seeds 3322485 and 3370045 at `b14ecc0` restored every disk of a copy's destination to an image from just after a repair. One partition's disks
still listed the node that had lost its disk, so all voters had rebooted and one never returned: the documented wait. The scenario had no operator
at that point, unlike every other check of health. It now follows the status after a restore, under the same rule for `--force`, and both seeds pass with their schedules unchanged until then.

## A starved process is not a standstill

Of about 4,900 seeds at `f131ec9`, 52 ended with "virtual time stands still", the first six within 3 s of each other. They ran at idle
priority beside load averages of up to 850. All pass on the same executable, and each failed trace is, line by line, the start of the passing one. So the watchdog was wrong: it
counted 20 s of real time in which the process had hardly run.

It now counts 200 of its own ticks of 100 ms, which a starved process misses. Beside 16 busy loops for 100 s, 2 of 3 runs failed before, and none of 3 after.
A planted busy loop and a planted wait for a mutex each fail after 20 s, where the earlier watchdog took 20 to 40 s.

Seed 4704228 was `undecided` in the same run: the search for a linearization has 30 s of real time. Its replay has the same history, and passes in 3 CPU-seconds. That
timeout is unchanged, so a starved process can still fail it.

## The large runs

One of the 37 failures, 3012283, lost data. The others were waits, wrong statuses or faults of the test.
A change of the code gives every seed another run, so each fix was confirmed by a directed test or by the same run with a patch.

| Commit | Seeds | Failed |
| --- | --- | --- |
| `cdb0ccf` | 6,193 | 14 |
| `696fe7d` | 9,677 | 5 |
| `b14ecc0` | 19,572 | 7 |
| `2611f3a` | 22,927 | 5 |
| `257cde2` | 20,000 | 3 |
| `4623a9c` | About 7,200 | 1 |
| `47fb579` | About 8,400 | 0 |
| `232c104` | About 5,100 | 1 |
| `f131ec9` | About 4,900 | 0, apart from 53 starved processes that passed when they were replayed |
| `eef3501` and `bbddd88`, which differ only in jobs and tests | About 10,000 | **1, which is open**, and one false standstill |

| Run | Seeds | Whose | Cause |
| --- | --- | --- | --- |
| 1 | 3005053, 3005183, 3010313 | System | An exclusion could not end, because its witnesses had been replaced, and so kept out every new learner |
| 1 | 3010160 | System | A draining node was chosen as a witness |
| 1 | 3001115 | System | A snapshot hung for 60 s, and its fenced learner was rolled back after another 30 s |
| 1 | 3006045 | System | Failed saves made the boot marker contradict an intact disk |
| 1 | 3007341 | System | A call to the controller tried dead members before a leader that was still listed as down |
| 1 | 3012283 | System | **One lost disk lost a partition,** after a snapshot had skipped an acknowledged split: `snapshot-across-split.md` |
| 1 | 3005106 | A limit | The reboot of a witness kept two voters apart. It is documented, and `--trust-disk` ends it |
| 1 | 3005358, 3008369, 3011311 | Test | A simulated pause of over 10 s acts as a stalled disk |
| 1 | 3005362, 3006252 | Test | The rule for `--force` missed a draining node, and a replica that had not replayed its log |
| 2 | 3112034 | System | A follower kept its former leader for 25 s |
| 2 | 3117025 | System | A returning node needed over 100 snapshots, which did not follow each other at once |
| 2 | 3125212 | System | `declare-lost --force` refused an awaited node that no saved directory listed |
| 2 | 3127212 | System | An idle disk was never measured |
| 2 | 3109000 | System | A client waited 3 s for a silent endpoint before it retried those that had refused |
| 3 | 3322561 | System | The empty target of a move counted as flapping, so a replica moved back and forth |
| 3 | 3306263, 3312455 | System | An exclusion was dropped while a replica replayed a move |
| 3 | 3334103 | System | Repair chose a decommissioned node |
| 3 | 3300256 | Test | The limit of 3005106 with a restarted voter, which the check did not recognize |
| 3 | 3322485, 3370045 | Test | The restored destination above |
| 4 | 3570039, 3516635 | System | The first fix of 3334103. 120 dense seeds had not shown it |
| 4 | 3554223 | System | The store was flushed with a split while the log's sync failed, so the right side had no evidence |
| 4 | 3506254 | System | Log syncs that wrote nothing hid a slow disk |
| 4 | 3534573 | Test | After a recovery, the invariant of moves took a replayed step for the latest one |
| 5 | 4002766 | System | A learner was promoted before its restart evidence was durable, so a crash left a voter that waited. It now marks its Raft messages once the evidence is stored |
| 5 | 4003298 | System | `partition recover` counted a joint configuration's voters together, and refused a partition that had lost only one half's majority |
| 5 | 4011764 | System | The status ignored the lost leaving voter of a joint configuration, and so permitted the next disk loss. A unit test had required that answer |
| Between runs | 6400306 | System | A connection from before a power loss failed the only status request to a node that the directory listed as down |
| 6 | 4301481 | Test | All machines lost power 20 ms after a move had removed a lost voter, which is the documented wait. The operator's long-lived client knew the last step, and so did not connect the wait with that node |
| 8 | 4502689 | System | A node without replicas sent its stamp to nobody, and so learned of its dead clone only 35 ms after it had become a voter. Another voter died while it waited for answers. Every start now reaches the nodes that a reboot reaches |

The rate fell from 1 in 440 to 1 in 6,700, and the last run still had new causes. Rarer ones probably remain.

## Clones that join

A clone of an empty disk joins as a new node. When the fault ends, it stops for good, so it is a destroyed node, which the test's operator did not expect. Both failures were the test's.

- **Seed 5003927 at `bbddd88`.** The clone had become a voter, and stopped at 20.57 s. Another voter was rebooting from 19.86 to 20.93 s, which is a documented wait. The operator forced a loss only where
  another identity answered at the node's address, and nothing answers at a clone's. It now asks every machine instead, since a clone can also share the identity of its original.
- **Seed 5050352,** one of 400 with `-faults 'cloned disk|decommission|failed syncs|empty disk'`. Nothing waited, but `dead-after` was 5 minutes, and the check allows 90 s for the repair.
  The operator now declares such a clone lost, without `--force`.

Seed 5003009 was reported as a standstill on a saturated machine, while Pebble searched a damaged block of 64 KiB for a flipped bit. That search ends, and the seed passes on an idle machine.

## A false report of a restore

Seed 5208106 at `80e7293`, one of about 10,300, was the product's fault. A forced loss raises the version counter without a write. A replica that applied it kept its earlier head, and one that
loaded the state from a snapshot or its disk took the raised counter as its head. Until the next write, the first then judged the second's head as lost, and a job failed as after a restore of every disk.
No record was wrong. The simulation reached it only once a following copy verified the heads of its source. Both kinds of replica now derive the head in one function.

## 20,000 fresh seeds

Seeds 5300000 to 5319999 all passed on the code of `02848aa`, in 83,136 CPU-seconds. Two runs before it were stopped for a change: at `e460936` after about 5,500 seeds
without a failure, and at `80e7293` after the failure above.

## A reboot beside a missed split

Seed 511147 at `89833e32` was the check's fault. A node was rebooting during a split, and received the left side by a snapshot. The check confirmed the reboot, since all existing replicas had passed
their fences. Another voter then lost its disk before the right side had arrived. That replica inherits the evidence from before the reboot, so it must wait: a restored disk that had acknowledged
the right side's entries would look the same. The check now confirms a reboot for each partition separately, and the seed passes with `cluster recover`.
