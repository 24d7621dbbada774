# One model of node health

## The problem

A node knew only whether its own log was slow, through three unrelated signals, and the controller only whether it
reported. A node with a full disk kept its leaderships and refused their puts. A node with a blocked port received
leaderships that no client could reach. A node cut off from its peers counted as healthy.

## Where observations travel

| Option | Cost at 1,000 nodes | Verdict |
| --- | --- | --- |
| The controller probes every node | 1,000 more connections on one node; nothing moves without a system quorum | No |
| Every node calls its 32 peers | 64 more connections a node | No |
| A report of a few dozen bytes with every third heartbeat, and with the controller's report | No new packet | Chosen |

Replication uses one connection in either direction, so heartbeats cannot show a blocked port. Each node therefore asks
one other node, every 2 s, to dial it, and three after a failure. The probe is a new connection with a full handshake: a
stateful firewall admits established connections, and a proxy or the kernel accepts a bare TCP connection for a
process that is unreachable.

## Leaderships

Faults have a strict order, and a leadership moves only down it, which rules out cycles and churn under a common fault.
A property test found the one cycle in the first version: a suspected peer had no report, and so looked healthy.

One cut link blames neither end. The partition's third voter reaches both, so it leads, and all three replicas stay
current. Evacuating one end would move all of its replicas for the few that span the link. The planner separates only those.

Repair removes the evidence: a slow node without replicas has no syncs, and separated nodes exchange no heartbeats.
So an idle disk whose last syncs were slow is probed, and the controller avoids a repaired node or link for a time that doubles.

`/readyz` ignores full and slow disks. They can strike every node at once, and a load balancer would then block the deletes that cure them.

## A full follower

| Option | Problem |
| --- | --- |
| Ignore it, as before | It runs to 0 bytes. With two such followers, deletes fail too |
| Refuse puts whenever a voter is full | One disk that something else fills stops its partitions until all of them have moved |
| Stop replicating to it | Without a node to replace it, it never receives the deletes, and is too full for a snapshot |
| The third while three nodes have space, and otherwise the second | Chosen. A leader counts those nodes among its peers, so it needs no controller |

Two dead ends remained in the first version. A full follower that had missed deletes refused the snapshot that carried
them, so such a snapshot may now use three quarters of the reserve. A full node that was alone in its zone was
bypassed by its leaders and never replaced, so its replicas may now share a zone, as those of a dead node do.

## Getting the space back

Three nodes on tmpfs mounts, filled with incompressible values at full speed until puts were refused, and then emptied
(`TestFullClusterRefusesPutsInTimeAndDeletesFreeIt`). Each row adds to the one above.

| Change | Smaller disks | Result |
| --- | --- | --- |
| Leaders refuse puts for a full follower; the log keeps an eighth of the reserve | 120 MiB | 51 MiB free a minute after deleting everything |
| Files and memtables scale with the reserve; while space is low, retired files and merged rows go at once | 120 MiB | Two thirds free after 0.7 and 2.7 s, but one run of two reached 0 bytes: at over 100 MB/s, a measurement every 250 ms is too late |
| Free space is also measured after each 1/32 of the reserve is written | 200 MiB | Never 0 bytes. In 3 runs of 12 the space did not return: up to 69 MiB of deleted rows stayed, because an idle Pebble compacts no range deletion |
| Range deletions of ended epochs are compacted when the store is idle or space is low | 200 MiB | 12 runs of 12: two thirds free after 2.9 to 4.4 s, and at least 3 MiB free throughout |
| The same, with values of 1,000 bytes and `--memory 1GiB` | 700 MiB | 3 runs: puts refused after 467 to 490 MiB; at least 85 MiB free throughout; two thirds free 3.7 to 3.8 s after the last delete |

The ballast is several files of 4 MiB, released one at a time by the write that needs them. Released at a threshold, it
would go to whatever is filling the disk. It grows with the bytes written, so that 1,000 idle nodes on one machine take 4 GiB and not 128.

## A node that could not reopen

Once, a node on a full disk failed for a minute to write its manifest. That did not recur in 72 runs, so both causes are from reading, and each has a test of its own:

- Pebble writes a new manifest before it removes unused files, and a failed store removes none. The tables of a failed flush could so keep the last space for good. A start now removes them first.
- The ballast was an eighth of the reserve, and the unflushed writes that a restart replays can be over a quarter. It is now a third, and grows without waiting a tick for each file.

## A compaction that could never fit

`TestNodesReopenAndDeleteOnDisksWithoutAFreeByte` had failed once in 88 runs, and then passed 240 times. With one ballast file in place of three, one of 29 runs hung:
every key was deleted, and a node stayed below its reserve. A restart from a copy of its disk hung each time with 11 to 17 MiB free, and a stack dump showed why.

Pebble's own compaction of level 0 needed more than the free space, and Pebble retries it ahead of every requested compaction. The maintainer was waiting for a requested one, in
`CompactDeletedRows`, and so never made the rewrites that would have emptied that epoch. The purge waits in the same way. The original failure left no log, so it is only likely to be the same.

| Option | Verdict |
| --- | --- |
| A timeout on the request | Pebble panics if it starts a request whose context has ended |
| Refuse Pebble's compaction in the scheduler | A grant does not say which compaction gets it |
| **The wait ends when any compaction fails, and the request stays queued** | Kept. At most four are queued |

From that disk, the node now frees its space in 3 to 9 s with 7 to 17 MiB free, and 120 runs with one ballast file passed.
`TestRequestedCompactionsReturnWhilePebbleRetriesItsOwn` fails without the change. The failing compaction still repeats every 150 ms until the space is free.

## Overlapping faults on 12 machines

Two runs under the paced pass, with TLS, `--memory 512MiB`, exports in a loop and no operator. A separate writer probed the partitions.

- **First run, 32 minutes, three nodes destroyed.** Nothing was missed, repeated or stale, and 20 of 20 exports verified. It does not count:
  the benchmark reported the probe's own keys as damaged. A blocked port stopped writes for 5 to 6 s, single partitions stalled for 6 to 8 s,
  and the balancer moved replicas back and forth. Each got a fix. A full disk during a zone outage refused puts for up to 20 s, since only one replica could write.
- **Second run, 31 minutes, at `2744420`.** It passed, and 36 of 36 exports did. A partition stayed unavailable for at most 3.75 s beyond
  the time that it lacked two replicas. It had one destroyed node and one zone outage, both in the first of three cycles; the other faults
  came in every cycle. Its full disks did not overlap the zone outage.

## A node that keeps returning

A node that was paused for 4 s of every 8 looked healthy at each return, and the balancer gave it its leaderships back.

| Who counts the outages | Verdict |
| --- | --- |
| The node | It sees its pauses, but a crash erases the count |
| The controller | It notices only silences above 4 s, and a new controller has no history. The flapping node may be the controller |
| **Its peers,** which name it in their reports | Kept. Two must agree, and a node that loses all of its peers accuses none |

The node copies that verdict into its own report, so leaderships, status and metrics need no new path. The controller reads the peers' reports directly,
because a restarted node needs a second to hear them, and a node that is down would restart the timer of its repair.
A flapping node also reports itself as busy, so that a slow node of the previous release does not pass leaderships back to it.

## After a fault of every node

After every node had been slow, the first to recover took all 18 leaderships of a test. A cap on a node's leaderships would need their counts in the reports.
Instead, a slow or full leader keeps a partition in which a second voter has the same fault or is down: each write waits for such a node anyway.
The first node to recover now takes none, and the first two share those of the third.

## A copied ballast

`fallocate` with `KEEP_SIZE` leaves a size of 0, so a copy held no space, and was still counted by name. Allocating again at the start is not enough: the disk may be full by then.
The files now have their size, which `cp -a` preserves, and one that occupies no blocks is replaced. Files of that size would be freed in paced steps, so the ballast unlinks them directly.

## A slow disk under an idle node

In simulation seed 3127212, a node that held only a replica of the idle system partition never showed its slow disk: only a disk whose last syncs were slow was probed.
The balancer would have filled such a node before anything noticed. Every idle disk is now probed each 10 s, and the scenario no longer exempts nodes without replicas.

## A move's target is not flapping

A node without any replica sends the followers nothing until its snapshot is installed, and they counted that silence as an outage.
In one of 19,572 seeds, the controller therefore moved a replica back and forth between two empty nodes, and each move made its
target flapping again. A peer that has never been heard now starts no outage. The same run, with the fix turned on from 50 s, is healthy at 71 s.

Seed 3506254 then showed a second cause: a node may ask for a log sync each second with nothing to write. Those took no time, counted as fast syncs, and kept the probe from running.
Only a sync that has written is now measured.
