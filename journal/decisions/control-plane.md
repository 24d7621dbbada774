# A control plane for 1,000 nodes

## Problem

Every node needs the directory within 2 s of a change, and the controller needs every partition's
leader and size. Neither may cost a node more as the cluster grows, and the commands that an operator
needs most, `cluster status` and `node declare-lost`, are needed when the controller is gone.

## Decisions

| Question | Chosen | Rejected |
| --- | --- | --- |
| Spreading changes | Each node long-polls its parent in a tree of fanout 10, computed from the node list | Watching the controller: 1,000 watchers. Random gossip: about 10 rounds, and a new connection for each. Push with subtree lists: connections change with every failure |
| A silent parent | A report's response carries the controller's version. A node that stays behind for 700 ms goes to its next source | Two parents: twice the traffic at all times |
| Reports | Leaders report a partition when its epoch or term changes, or its size by 1% | Heartbeats for each partition: 20,000 a second |
| `cluster status`, `partition list` | The command asks every node, 265 ms for 1,000 | Asking the controller: seconds stale after a split or a crash, and it needs a second code path for the case without a quorum |
| `cluster init` | Reserve every node, then commit on one. The reservation expires on that one node's clock, and the others ask it for the outcome | Bootstrapping each node from the command: an interrupt leaves half a cluster, and two calls can each take some nodes |
| First placement | Each founder computes it from the node list | Sending it: over 1 MB to each of 1,000 nodes |
| Lost nodes | At first a grow-only set in each node's identity file, spread by gossip. `losses-and-identity.md` says why that was replaced | Only in the system partition, whose own quorum may be waiting for the mark |

A random store ID, saved before the first request, makes joining idempotent and tells an empty disk
from a founder that crashed during `cluster init`. Without it that founder would be marked lost.

## Running 1,000 processes

All runs are `test/benchmarks/controlplane`, with 1,000 server processes and 20,000 empty partitions
on 16 cores, so the idle cluster alone takes about 12 of them. That made a good overload test.

| Run | Result | Cause | Change |
| --- | --- | --- | --- |
| 1 | No controller after 170 s | An idle node took 2.2% of a core with `GOMAXPROCS=2`: 22 cores in all. Reserved nodes also polled the coordinator 16 times a second | `GOMAXPROCS=1`: 0.9% among 200 nodes. The command tells each founder. Retry intervals grow with the node count |
| 2 | The same | The CPUs were saturated, and every election also synced one shared disk | Data on tmpfs. 12 first peers instead of 18. A relay forwards the delta that it received, instead of searching 20,000 routes for each child |
| 3 | The same | Node 1, a system voter and `--join` target, took 65 s to bootstrap on its equal share of a sixtieth of a core | The benchmark runs the other nodes at `nice 19`. This is an artifact of one machine |
| 4 | Ten terms in 50 s; 930 nodes marked down; controllers at 80% of a core and 700 MB | A real feedback loop, below | Five changes, below |
| 5 | Stable, but the controller took 33% of a core | 1,000 or more reports a second, and planning for 10% of the time | At most 500 periodic reports a second; planning for 6% |
| 6 | The table at the end | | |

I first blamed the disk for run 2. Run 3 had no disk and failed too.

The loop of run 4: a new controller whose own copy was one version behind published the whole directory.
That took longer than 700 ms to relay, so nodes abandoned the transfer and went to their next source,
and finally all to the controller. Encoding took 64% of its CPU and listing routes 22%, its Raft group
starved, and the next controller started over. I made these changes together, so I have no figure for each:

- Stored records carry their directory version, and a new controller publishes only what its host lacks.
- A new term with the same leader is not published. At founding that was all 20,000 routes.
- A node accepts 50 watchers, and large exports take turns. Other top relays come before the controller.
- The 700 ms double after each failure.
- The time until a node is down grows to 10 s at 1,000 nodes.

## Result

One run each, on an AMD EPYC VM, without TLS, with 20 partitions a node and `GOMAXPROCS=1`. Other work
ran on the machine's other cores. Client start-up is a new client's first read, and propagation runs
from the request of a split until the last node has it; each has 10 samples.

| | 50 nodes | 1,000 nodes |
| --- | --- | --- |
| Controller's process at idle, % of a core | 4.7 | 13.7 |
| Idle node, median and maximum | 1.8, 2.7 | 1.1, 3.4 |
| Propagation, median and maximum | 25, 50 ms | 508, 838 ms |
| Client start-up, median and maximum | 9, 11 ms | 139, 247 ms |
| `cluster status`, median | 11 ms | 265 ms |
| Resident memory, median and maximum | 37, 45 MiB | 65, 316 MiB |
| Start and `cluster init` | 0.6 s | 61 s |

The idle node is cheaper among 1,000, probably because busy CPUs handle several messages for each wakeup.
Most of an idle node's time is Raft heartbeats, and the propagation time is mostly deliberate spacing: up
to 500 ms between reports and 200 ms between commits.

With 50 nodes and 1,000 partitions the loss of a zone took 21 s to repair, of which 10 s were `dead-after`,
and the controller's process used 20% of a core.

## The controller while replicas move

The limit of 25% of a core must also hold during a rebalance. These runs have 1,000 processes and 20,000
empty partitions on 32 cores that other work shared. They add 100 nodes, and then kill a zone and watch the
first 60 to 70 s of its repair. Each figure is the controller's whole process, in % of a core, as the mean and
the worst 5 s. There is one run of each version, because a run takes the whole machine.

| Version | Idle | Growth | Time to fill the new nodes | Repair | Repair moves a second |
| --- | --- | --- | --- | --- | --- |
| As above | 14.0 | 24.6, 30.2 | 50 s | 38.0, 48.2 | 270 |
| Relays keep encoded updates; loads and the steps of a move wait for the periodic report | 16.2 | 23.7, 31.8 | Not in 63 s | Did not start | |
| Also 250 periodic reports a second, not 500 | 6.6 | 21.3, 26.0 | 49 s | 30.6, 34.4 | 280 |
| Also at most 150 actions a second | Not measured | 15.3, 17.6 | About 55 s | 17.1, 19.4 | 140 |

- The second run shared the cores with far more work than the others, and shows nothing. The change stays on the
  evidence of a profile: a relay spent 8% of a core, half of it in encoding the same update for each child, and a
  tenth in searching the routes for a child that was two versions behind.
- After that the controller's profile was flat: 22% system calls, 17% planning, 13% starting moves. Its cost follows
  the rate of moves, and so does every node's, since each move sends every node up to three routes. Hence the limit.
  Empty partitions move at once; 150 moves of 200 MB a second are 45 MB/s for each of 667 surviving nodes.
- With the limit, the leaders of a cluster that was founded under overload took over 33 s to even out, so that run's
  "idle" figure of 18.5 was a rebalance, and so was its propagation time of 843 ms, at most 1,559 ms. The benchmark now
  waits until no leader changes.
- During the last run's growth, an unrelated client wrote about 160,000 small records to the cluster for 20 s.
- One more run of the last version ended early: the controller's process, with `GOMAXPROCS=1`, did not run for 1.5 s
  at its first burst of moves, and another node took over 0.8 s later. I did not find the cause.

## An address that another cluster takes

`TestGrowthAndZoneLossSettleWhileScansStayExact` failed in 3 of about 280 runs. The one failure whose log I have was a scan
that ended with "wrong cluster": another test's node had taken the port of a killed one. That can happen wherever addresses
are reused. A refused connection now counts against that one node, and a call fails only when a second node refuses too.

## Settings from a deposed controller

On a slow disk, `cluster get` once printed no warning although the system partition had lost its quorum. The controller answered from memory until its replica stepped down,
so it could also have returned values that a successor had changed. It now commits a write without effect first. Every other request of an operator already went through a commit.
A whole commit of the directory would have been one line, but it raises the version, and every node then saves its copy: too much for a read.
