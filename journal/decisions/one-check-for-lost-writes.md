# One check for lost writes

## The problem

A scan or job must notice if the cluster loses writes under it, in a recovery or in a restore of every disk. Release 0.3.0 had eight signals for that: the recovery epoch, a falling version counter,
version gaps, shared and local heads, a stored recovery age, the restore marker, the client's recovery witnesses, and rejected routes. Five pieces of code combined them, each in its own way:
scans in order, parallel scans, jobs, the gateway and Python. A bug that was fixed in one returned in the next ([one example](../bugs/scan-misses-a-restore-of-an-unavailable-partition.md)).

Five expected failures remained, all with one cause: the marker was a write, and the `read` role, a read-only cluster, a lock or a total outage allows none. Two more were false alarms.
Version jumps then removed the falling counter as a signal: after a restore, one write takes the counter past the lost values.

## The decision

Three things are left.

| Question | Evidence | Judge |
| --- | --- | --- |
| Did an operator accept a loss? | The recovery epoch | An equality test |
| Does the partition still have what I saw? | The head | The partition |
| Were its disks restored before its first answer? | An uptime that covers the start | A majority of the voters of the partition |

`watermark.Set` holds that state without I/O, and `watermark.Monitor` sends the requests. Scans, `FindRollbacks` and the jobs differ only in which rollbacks fail them.
A check that is still due stays in the set, so a checkpoint can be taken at any moment. The gateway packs heads and witnesses into strings, and Python passes those on.

## Identifying a restore of every disk

| Option | Result |
| --- | --- |
| A restore marker | Needs a write. Also misses if the marker's partition has a later snapshot than the silent one |
| The uptime of the process | Sound and simplest, but a plain restart of every process would fail scans, and tests of 0.3.0 require that it does not |
| The uptime of the machine | Misses a restore without a reboot: stop, copy the directory back, start |
| The start of the uptime as a wall-clock time | What the gateway of 0.3.0 did. A clock that is behind hides a restore |
| **The time for which the boot marker has matched the disk** | Chosen. It outlasts a restart, and ends at a reboot or at an older disk |

The design that this started from compared only durations: "has any node been up for longer than my scan has run?" That needs the scan's age, which another process knows only from two wall clocks.
So each uptime also has a random ID. A checkpoint or an HTTP history stores the IDs of five nodes, and presents them later. The ID of the lineage record did not serve, because it is an incarnation number, which repeats after a second restore.

**A counterexample to the first version.** Take a snapshot of five running nodes. Write to a partition on nodes 1 to 3, kill all five, and restore without a reboot. Node 5 has written nothing since the snapshot,
so its restored disk matches its marker, and it is a false witness. A node whose log has not grown therefore saves its lineage record every 5 s (`TestUptimeOutlastsOnlyARestartOfTheProcess`).
Rejected: a save when a witness is requested, which does nothing for a scan that reaches no node; and asking every node whether its disk was older, which needs a time that a stored history lacks.

**A second counterexample.** Any node was a witness, so a restore of only the three disks of the silent partition passed (`TestHistoryFailsAfterARestoreOfOnlyTheDisksOfAnUnavailablePartition`).

| Option | Result |
| --- | --- |
| Store the uptimes of each silent partition's voters | A history has no room for them, and a voter that is cut off at the start gives none |
| Store a moment of each of the five uptimes: its ID plus its duration | Chosen. The size is unchanged. Any of the five later tells how long ago the start was, and each voter's uptime is compared with that |
| Require a majority of the voters | It is what excludes every loss. But a partition is usually silent because two of its machines are rebooting, and each such scan would fail |

So one voter sufficed in 0.4.0; [a majority](../bugs/waiting-scan-misses-a-restore.md) has since replaced that, and the rule for added voters below. If that voter lacks the write and the other two are restored, all replies are those of a reboot of the two, in which the scan must continue
(`TestVoterThatLacksALostWriteIsAWitnessOfAnUnavailablePartition`). The same holds for a voter whose memory was restored, which is as if paused, and for an idle one whose restored disk equals its present one.
These are cases of the fault model. The scan has seen none of the lost writes, and returns what a scan that started after the restore would.

**A third counterexample.** A voter that was added after the restore had been up since the start, and passed for a witness (`TestVoterThatIsAddedAfterARestoreIsNoWitness`).

| Option | Result |
| --- | --- |
| Store the voters at the start | A history has no room for them |
| Count a voter only from its promotion | Three moves of a partition, as in a drain, would fail a scan although no machine had rebooted |
| A snapshot carries its sender's uptime | The recipient must store it beside the replicated state, and splits must copy it |
| **The promotion records the moment of the new voter's uptime from which its leader was a witness** | Chosen. Splits and routes carry the descriptor anyway. It costs one round trip in each move |

The new voter inherits only from the leader. If that has just rebooted, and the move removes the last voter that has not, the scan fails without a loss.

The promotion first recorded that moment only at feature level 2. It now does whenever the new voter's executable supports that level, because release 0.3.0 keeps an unknown field of a member,
and replicas do not hash their members. The test of level 1 had limited every node, so it failed for the reason of the next section, and would have hidden the fix.

## Nodes of release 0.3.0

Three answers of that release cannot be made safe. It has no uptime to report as a voter, records no moment when it promotes one, and ignores witnesses as a gateway.
Compare two histories of a partition whose first answer is late:

1. It was slow or had no quorum for 3 s, while its nodes were restarted for the upgrade.
2. Its nodes were stopped, restored and started.

A voter of 0.3.0 sends the same replies in both, and an upgraded one has an uptime from after the start in both. The first must fail no job, so the second passes.

| Option | Result |
| --- | --- |
| Require an upgraded voter as the witness | Tried on real processes. A job beside voters of 0.3.0 that were only paused failed after its timeout of a minute (`TestJobPassesALateFirstAnswerOfVotersOfTheRelease`). An answer is late after 3 s, which a failover after a silent loss may take, and so may the first requests to a large cluster |
| Add a head that no partition has to each incomplete history, so that a gateway of 0.3.0 refuses it | Not built. A list is incomplete after 2 s, so the same jobs would fail. A history that 0.3.0 both lists and verifies is out of reach anyway |
| Count an unbroken connection to the voter | Not built. It serves neither a checkpoint nor an HTTP history |

The reader has seen none of the lost writes, and returns what a start after the restore would.

## Other choices

- **Formats.** A history can go from a new gateway to one of 0.3.0, which refuses anything that it cannot encode again. So witnesses travel as heads with version 0, and in the unused end of the page token.
- **The start** of a scan on a new client is the first answer of a node, as it already was for jobs. That made the file of recovery ages unnecessary. The age in memory stays:
  clients of 0.3.0 need it, and without it a client whose routes lack a recovery would fail every scan until its next poll.
- **Checkpoints of 0.2.0** have only counters. The partition judges such a number too: it is lost if it exceeds the counter, or if a jump has skipped it. The counters of 0.3.0 are dropped,
  since each is the lowest of several partitions, and may lie in a jump of the others. Those checkpoints have heads.
- **Python** no longer fetches late histories. The witnesses cover a silent partition until the end of the segment.
- **The client no longer refuses replies from before a recovery that it has seen.** The lease stops the replaced replicas, or else they have another cluster ID.
  The refusal could outlast a restore that had undone the recovery, which was an open bug. The reload of routes after a restore stays.

## Wrong guesses

- The gateway first shared the search for a witness through `sync.OnceValues`. Its waiters block on a mutex, which stops virtual time, and a test hung. The verification now has three steps in sequence.
- Merging a bare counter like a head gave the right side of a split the left side's counter, and so a false rollback (`TestWriteAfterASplitDuringAPageIsNoRollback`).

## Costs and limits

- A reboot of most voters of a partition, between the start and its first answer, fails the scan although nothing may be lost. The replies are those of a restore. A stored history knows five nodes, so their reboots suffice.
- Any node is still a witness for a partition with a [voter of 0.3.0](#nodes-of-release-030).
- An idle node writes one small file every 5 s.
