# Failover

## The time to elect a leader after a silent loss

On 96 machines, the slowest write across three destroyed nodes took 3.3 s, against a limit of 3 s. On one machine with
18 partitions it took about 2.1 s. The client was the first suspect, but it polls the survivors at least every 333 ms.

The cause was the tail of the election, which many partitions reach and few do not. Both survivors must agree, and three
things left them waiting for a timer whose range doubles with each attempt:

| Cause | Change |
| --- | --- |
| Raft ignores a pre-vote request until the recipient has also given up on the leader | The request is kept, and replayed at that moment |
| The first voter campaigns, but lacks the leader's last entry | The other voter campaigns as soon as it sees that log |
| Two timers fire together, both pre-votes are granted, and each replica votes for itself | Between equal logs, a candidate of the last tick ignores a request from a higher replica ID |

Shortening the 1.5 s of silence would have hidden the tail, and made a busy node look dead more often.

### Result

`TestElectionAfterSilentLossNeedsNoTimeout` times the election on virtual time, from the moment at which both survivors suspect the
leader. The changes were measured together.

| | Elections | Over 50 ms | Over 0.5 s | Slowest |
| --- | --- | --- | --- | --- |
| Before | 600 | 100 | 21 | 1.7 s |
| After | 1,800 | 0 | 0 | Under 50 ms |

`BenchmarkFailover/SIGSTOP` gives the slowest put in seconds: 3 nodes and 512 closed-loop writers on 5 cores, 23,000 to 34,000 puts/s,
in alternating runs of three failures each. The client's backoff rounds it to about 1.75 or 2.0 s.

| | Run 1 | Run 2 | Run 3 |
| --- | --- | --- | --- |
| Before | 2.10, 2.01, 2.08 | 1.96, 1.76, 2.00 | 2.09, 2.06, 2.13 |
| After | 1.73, 2.03, 2.00 | 2.06, 1.76, 2.02 | 1.74, 2.01, 1.75 |

The run on 96 machines was not repeated for this entry.

## Gaps of over 1 s at peak load

After SIGKILL, one partition's writes stopped for up to 1.5 s, and for as long with no failure at all. The suspects were the client's backoff,
connection setup and the new leader's unapplied entries. A throwaway patch logged elections, slow rounds, syncs and commits, and the store's backlog
beside the clients' gaps. **All three guesses were wrong.** An election ended 5 to 25 ms after the connection closed, and its winner had at most 4 entries to apply.

| Cause | Evidence | Change |
| --- | --- | --- |
| A leader refused every write from 13 sublevels until a compaction ended | Each long gap matched a backlog of 0.8 to 1.1 s on the partition's leader | A rate limit, below |
| A restarted node was ready with replicas that needed another snapshot | Two snapshots waited 5.5 s for a backlog of 9 sublevels to end, and the log held about 3 s. The next kill stopped a partition for 1.6 s | A snapshot keeps a minimum rate. The leader keeps up to 4 times its usual log while a follower catches up. After a start, `/readyz` waits for that |
| Concurrent snapshot installations each ended a memtable early, until Pebble stalled | Single commits of up to 1.3 s, only on a returning node. None over 80 ms in 9 restarts afterwards | Flushes run one at a time, and waiting ones share the next |
| A throttled write was refused after 0.5 s, and its group's turn came during the client's backoff | Two partitions had gaps of 0.9 and 1.1 s among others of 0.5 to 0.7 s | It waits up to 2 s |
| A killed process keeps its sockets open while it exits | Peers saw the close 0.06 to 0.42 s after the signal, on saturated cores | None. It is now most of the gap |

The stricter `/readyz` is part of the gain, because the benchmark waits for it before the next failure. A failure while another replica is
still far behind stops the partition until that replica has caught up.

### How a node slows down

| Option | Verdict |
| --- | --- |
| Refuse writes above a threshold | The previous design. The gap is as long as a compaction, and followers went on applying until Pebble blocked their loop and its heartbeats |
| A rate proportional to the room left before the stall | Not built. By arithmetic, with memtables of 64 MiB it limits nothing until the last sublevel, and then stops as before |
| Each node advertises a budget, and leaders keep a bucket for each peer | Not built. Raft's window already does that if a follower delays its acknowledgement |
| Followers drop appends | Not built. The leader would resend them, at the granularity of a tick |
| **A limit that halves at equal steps of the backlog, and withheld acknowledgements** | Chosen. It spans a factor of 1,000, so it needs no estimate of the disk or of the compactions |

Followers get 4 times the leaders' limit, against a usual ratio of 2, so that even overload slows leaders first and leaves followers ready to take over.
The cost is fairness: the partitions that the most backlogged node leads wait longest. With 4,096 writers on three one-core nodes of 256 MiB,
the longest gap of a writer fell from 1.19 to 0.21 s, but write p99 stayed near 1 s, at 33,000 and 32,000 writes/s (one run each).

Reading the code afterwards found one fault: a proposal that Raft refused cost no credit and was queued again at once, so the loop could spin.

### Result

`BenchmarkFailover/SIGKILL`: 3 nodes and 4,096 closed-loop writers share 5 cores and a busy disk. Three alternating runs of four kills each. A figure is the run's
longest gap in one partition's acknowledgements, in seconds.

| Commit | Change | After the kill | In any other phase | Thousand puts/s before the kill |
| --- | --- | --- | --- | --- |
| `016107d` | | 0.65; **1.74**; **1.21** | **1.81**; **1.05**; **1.15** | 27 to 64 |
| `d6ff42b` | The rate limit, and catching up | 0.40; 0.34; 0.46 | 0.34; 0.28; 0.28 | 35 to 57 |
| `0e08445` | Also single flushes, the longer wait, and the store's epochs | 0.37; 0.20; 0.24 | 0.18; 0.28; 0.37 | 35 to 53 |

The rate limit alone, in one run of eight kills, gave at most 0.48 s, except for the 1.6 s of the repeated snapshot. With 8,192 writers, `d6ff42b` still reached
1.12 s in one of eight kills, and `0e08445` gave 0.14 to 0.38 s in twelve. The three changes of the last row were not timed apart.

The same benchmark at `602354a`, with 4,096 writers at 39,000 to 56,000 puts/s before each signal. No put failed.

| Failure | Count | Limit | Longest gap: least; median; most | In the other phases |
| --- | --- | --- | --- | --- |
| SIGKILL | 21 | 1 s | 0.11; 0.19; **0.41** s | 0.28 s |
| SIGSTOP | 6 | 3 s | 1.63; 1.67; **1.71** s | 0.14 s |
| Rolling restart | 6 | No failed write | 0.08; 0.15; 0.26 s | 0.14 s |

Under this load, a node that was down for 4 s takes up to 16 s to become ready, and 20 s in other runs. Before, it claimed to be ready within 10 s.

On an idle 32-vCPU guest, three alternating runs of `throughput` with `--faults empty-disk --max-faults 1` show no cost beyond about 0.1 ms:

| | Write p99 at 1,500 writes/s without scans, ms | With scans and the rebuild; on the rebuilt node |
| --- | --- | --- |
| `016107d` | 5.4; 3.6; 3.6 | 12.0, 13.8; 6.5, 7.6; 6.2, 7.0 |
| `0e08445` | 3.8; 3.7; 3.6 | 6.7, 7.3; 6.3, 6.7; 7.7, 9.2 |

The one run over 10 ms waited 29 s for its host's CPUs, and the others at most 5 s. So the 12 ms that a rebuilt node showed earlier did not
recur on a quiet host with either commit, and I changed nothing for it.

## A node that is slow but alive

A slow node cannot tell by itself whether its peers would do better, and a handover without that knowledge would circulate the leaderships of an overloaded
cluster. So a node that is not normal tells its peers once a second whether it is busy or slow, and leaderships move only from slow to normal. The thresholds
differ, 10 and 25 ms a sync, so that equal nodes near one of them keep their leaders. A leader refuses the balancer's transfer to a slow node.

The first version failed on real processes. It counted seconds in ticks, which a node without CPU misses, and remembered one busy second for 30 s,
although the bulk load before the run makes every node busy. It gave 8,640 of 12,000 writes/s. Both were changed together.

Three one-core nodes of 256 MiB, 12,000 writes/s offered for 25 s, and eight busy processes on one node's core; three alternating runs:

| Commit | Writes/s | Write p50, ms | Write p99, s |
| --- | --- | --- | --- |
| `016107d` | 6,904; 7,155; 7,038 | 4,882; 5,046; 4,653 | 11.5; 11.5; 11.0 |
| `602354a` | 12,003; 11,981; 12,000 | 5.6; 8.2; 5.4 | 3.9; 4.1; 2.6 |

Four large nodes that were all backlogged at `123eb8d` still saw 2 to 3 leader changes a second each. I did not trace that run. A node between two backlogs
counted as normal after 30 s and could take a slow node's leaderships, so a backlog now keeps it busy for 5 minutes. That change came after the runs above, and is not measured.

The tail is the 5 s or so before the handover. The balancer does not know which node is slow, so it keeps asking for refused transfers, and may leave the other
nodes uneven meanwhile. A node whose network alone is slow is not detected.

## Half a second after a silent loss

The gap was the 1.5 s of silence. Shortening that for all peers would need more heartbeats from an idle cluster, and a suspicion has other consequences: exclusions, health reports and
ended snapshots.

| Option | Verdict |
| --- | --- |
| A shorter timeout for a peer that has sent entries | Not built. Heartbeats can be 400 ms apart when its traffic ends, so the gap would be 0.7 s or more |
| A busy leader promises a packet in every tick | Not built. A long round of its loop would start elections, and older nodes make no promise |
| **Followers ping a busy leader that misses a tick** | Chosen. Its reader answers without the loop, in every release. An unanswered ping starts elections and nothing else |

The timeout is 200 ms plus twice the longest recent round trip or local tick delay. The client's hedge of 1 s would have hidden the gain, so it is 250 ms beyond the node's last latency,
and a follower that is probing its leader keeps such a write until it knows the next one. The three changes were measured together.

`BenchmarkFailover/SIGSTOP` on an 8-vCPU guest, 4,096 writers, longest gap of six failures each:

| Before | After |
| --- | --- |
| 1.54; 1.49; 1.51; 1.54; 1.51; 1.52 s | 0.29; 0.46; 0.40; 0.41; 0.51; 0.59 s |

Five nodes, 40 jobs, 1,000 writes/s and eight busy processes on two CPUs had a write p99 of 137 ms, and no unresponsive peer or election in a minute. Nor does the test with
one-way delays of 10 to 120 ms. A leader whose whole process pauses for over 0.3 s is now replaced.

## Stalls in a fault run on separate machines

Moves were the wrong guess: 1,600 random schedules of a move and two failed nodes, on virtual time, all wrote within 2.5 s of one node's return.

| Cause | Change | On virtual time |
| --- | --- | --- |
| A request went to the replica that had failed it least often. After an outage, followers that had been silent got every attempt until they matched the leader's refusals | A failure raises a node's count to the largest. Plain rotation lost the preference for the leader, and delayed writes after an election by up to 0.3 s | From 11 s after a 6 s outage to under 1.5 s |
| A leader with a blocked port took up to 3.8 s to learn of it, and then waited 1 s for its peers' reports and up to 0.6 s for the next search | It transfers its leaderships at once | The longest of 120 gaps fell from 5.5 to 4.1 s |

## Measurements: peak writes and failover

[Measured commits](benchmark.md#measured-commits) gives the notation, and the default commit and hardware.

`telwick bench nightly --profile writes --closed-loop-writers 256 --duration 12s --settle-timeout 12s`, alternating with `--server-binary`, on a quiet host with under 1% stolen.

| Servers | Thousand writes/s | Write p99, ms |
| --- | --- | --- |
| A few commits before `8035cd8` | 50.3; 54.7; 57.2 | 15.2; 12.8; 12.1 |
| `195fd36` | 51.1; 55.9; 54.9 | 19.8; 15.0; 15.6 |

`go test ./test/promises -run '^$' -bench Failover -benchtime 1x` fails one of 3 nodes under 4,096 writers, at about 100,000 puts/s. Three runs of a development build on 32 quiet AMD EPYC cores; no put failed.

| Failure of the leader | Longest gap in a partition's writes, s |
| --- | --- |
| Killed | 0.05; 0.03; 0.04 |
| Silent loss | 0.38; 0.31; 0.34 |
| Restart by SIGTERM | 0.03; 0.02; 0.04 |
