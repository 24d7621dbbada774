# An undeclared fork stops

## Problem

A node that resumes from a memory image has a valid boot marker, so it serves with an outdated peer, without the writes that only a stopped node has. No design prevents that, because it equals a pause.
When the stopped node returned, the result depended on Raft's terms. With equal terms both histories stayed in service. With a higher one, the returning node [replaced the writes since](../bugs/returning-node-replaces-the-majority.md).
In a prototype's 60 runs on the unchanged code, 27 served the wrong history and reported nothing. With random terms, and no snapshot for a contradicted replica, none did.

## Random terms

Raft takes two entries with equal terms and indexes for equal, so the two histories must share no term.

| Option | Result |
| --- | --- |
| Raise the term before the pre-vote | An isolated follower would depose its leader on its return |
| Raise it after the pre-vote, and repeat the pre-vote | The prototype. One more round trip in each election, and no jump at a transfer |
| Let Raft become a candidate, and repeat that campaign in a random term before its requests leave | Chosen. The scripts of `group` print the same messages and syncs as before, and transfers are covered |

The upper 32 bits count elections, and the lower are random. With a plain random increment, the scripts and logs would no longer show how many elections have passed.
The random bits mix in the clock, because an image also holds the state of the random source. Each term takes up to four more bytes in messages and log records.

A resumed leader would continue its own term. It now campaigns again after a clock jump of 2 s, and when its quorum is suspected. The first rule replaces the new branch that a clock jump used to start.

A hypervisor's VM generation ID was left out. We know of no file through which Linux shows it to an unprivileged process, and had no hypervisor to test with.

## A resume without a clock jump

Such a leader appends new entries at indexes that its term has used. Two clusters that run one script give a true memory image, and showed two faults:

| Fault | Fix | Cost |
| --- | --- | --- |
| It reached one follower before it suspected the other, and committed in its old term for any length of time | A follower that has reconnected counts only after a response from another, whose connection is older. Without one, the term ends after 0.5 s | That follower is unused for up to a tick |
| The others had elected a successor, as after any real restore of one machine. Raft matched the resumed leader's new entry with the lost one, and applied it. This was not known | A former leader makes its successor send its uncommitted entries again, and replaces those that differ | One round trip for a former leader with such entries |

That left the entries before it notices, if it restarted or won the next election. The replicas then differed silently, after a restart even with no other node down.

| Option | Result |
| --- | --- |
| Each entry states a hash of the previous one | Complete, but every replica hashes every entry, a new leader must apply its log before it proposes, and a recovery must tell two histories with one branch ID apart. Not built |
| Drop the uncommitted entries when the connections break, and send none on a new connection | It still misses the restart, and makes clients repeat their writes after each network fault. Not built |
| Peers echo a counter, and refuse a process that has forgotten it | Nodes that are all resumed from images of different times would refuse each other. A peer that restarts forgets the counter. Not built |
| **Each append states the checksum of its previous entry** | Chosen, in place of the former leader's comparison. The log's index already has that checksum in memory, so it costs four bytes in an append and no read. Release 0.3.0 ignores the field |

Checking only the first append of a term is not enough. A follower would put a resumed leader's second entry on top of the lost first one, and then pass every later check.
A mismatch within the sender's own term drops the append instead of stopping the partition, because the follower may yet win the election with the acknowledged entry.

The first version compared none of an append's entries if the leader lacked the checksum of a committed previous entry, as after its restart. The resumed leader then kept its entry and acknowledged the write (`TestResumedLeaderTakesTheEntriesOfASuccessorThatLacksThePreviousChecksum`).

### The checksum of a discarded entry

The log did not store the checksum of its last discarded entry. An idle follower soon discards every entry, so after a restart it could compare none, and the replicas differed silently.

| Option | Result |
| --- | --- |
| The applied state has the checksum of its last entry | It also travels in snapshots. But it does not help a leader whose log starts before its applied entry, and release 0.3.0 would keep the unknown field while it applies more |
| A new kind of log record | Needs feature level 2 |
| **An empty append after each record of the base, with the checksum in its unused term** | Chosen. Release 0.3.0 ignores the field, and its own record of the base voids the value |

### What remains

A head has only a branch and a version, which both histories share. So a scan misses the loss, and so does the comparison with a snapshot's header. A snapshot also brings no checksum of its last entry.
A design can close this, so it is a known issue and no case of the fault model. These were only reasoned about:

| Option | Why it was not built |
| --- | --- |
| A head names the content of its last write | The partition must keep a digest for each entry that a leader had not seen committed, and clients of 0.3.0 take each new branch ID for a new leader |
| A leader that is elected again starts a new branch before its uncommitted entries | The entry that says so is applied after them. A follower between the two has a valid head that looks lost, which would stop the partition |
| A leader that loses its quorum drops its uncommitted entries | It must also withhold them from new connections, changes every network fault, and misses a restart |

### A wrong entry is no fork

The checksums also differ if a memory error has changed one copy of an entry. A reproduction that flips bits in a log, and that release 0.3.0 passes, showed the cost: the follower dropped every append of that term,
so no check could reach it, and the next election stopped the partition as a fork.

A leader that has resumed alone commits nothing in its term. So a follower now accepts an append if its sender has committed the differing entry in its own term, and has the replicas compared at once.
The follower cannot simply rebuild itself: if the leader has the wrong copy, both followers would. The check also records the difference for running jobs, and quarantines the minority.
That covers a quorum that resumes together with its connections, too, whose third replica used to wait without a report.

If the leader changes first, the replica holds a committed entry that a later leader lacks, exactly as the returning node of a fork does. The partition then stops, which is a known issue.
A checksum by the proposer inside each entry would tell the two apart, at the cost of one more pass over every write.

## Stopping

| Option | Result |
| --- | --- |
| Rebuild the contradicted replica, as before | It cannot tell whether it is in the minority |
| Only that replica stops | The prototype. The other history kept serving in 35 of 60 runs, and two returning nodes can be a quorum of the lost one |
| Every member that hears of it stops | Chosen. The outcome no longer depends on who wins an election. The price is an outage where the majority used to continue by itself |

**A wrong guess:** that appends and installed snapshots cover every meeting. A returning leader with a truncated log sends only snapshots, and followers that had split refused those for their overlap before anything was compared.
The partition hung without a report in 2 of the 36 cases of `TestUndeclaredForkStopsUntilARecovery`. The header of a snapshot is now compared first. An append is also compared at its previous entry, and below the start of the log, where terms can only be lower.

**A second wrong guess:** that every interval meets its other history under one partition ID. In a simulated run both histories split at one position. The left side stopped, but the right sides had different IDs,
refused each other's snapshots for the overlap, and one kept serving. The same happened if only the serving history had split.
The partition of a snapshot now stops if it overlaps a stopped replica or the right neighbor of one. An overlap alone is no evidence, since a follower may have yet to apply a split.
Beside a stopped replica, such a follower can stop a partition with one history, until the recovery that is due anyway.

## A write without its commit index

A fork stays unnoticed if the returning replica has not stored that its last entries were committed. Compare two histories of a leader L, a follower F and a stopped third voter:

1. L appends a write, F syncs it, L acknowledges it and loses power. F resumes from an image from before the write.
2. F is paused. L appends the write, and loses power. F continues.

F's memory and disk are the same in both, and so is L's disk, because L syncs nothing between F's answer and its own. The second is an ordinary failover, in which Raft must replace the entry without an alarm
(`TestLeaderThatReturnsWithAnUnreplicatedWriteIsNoFork`). So the case is part of the fault model, and only a client that has seen the write notices.
The argument holds only until L stores its commit index. An idle node does so within a second, which `TestForkIsReportedIfTheReturningNodeWasIdleAfterItsLastWrite` keeps true.

| Option | Result |
| --- | --- |
| Sync the commit index before the acknowledgement | It separates the histories, and puts a second sync in sequence into every write |
| Quarantine every replaced entry | Each failure of a leader under load would report `lost_writes`. Quarantined data does report such entries, because that is rare and they would otherwise be erased |

## A removal notice before the replay

A restarted replica compared the notice's history with its own before it had applied its log, found no lost write, and was deleted with the only copy. The test failed in 5 of 240 runs on a loaded machine.
Such a replica now ignores the notice until it has applied its committed entries, and 0 of 240 fail.

## Restores of only some disks, on real processes

An independent checker failed every run in which 4 to 6 of 6 or 7 disks were restored from 12 s of splits and moves earlier, and the other nodes returned up to 8 s later. It knows only one history.
For 16 such forks, each read of a version that a completed call had replaced was classified by its time:

| When the key went back | Reads | Case |
| --- | --- | --- |
| At the restore | 7,597 | No present disk has the write |
| When the other nodes returned, in 551 reads to a value that was seen before the restore | 554 | The successors of restored former voters continue |
| At the recovery | 379 | The other of two histories continues |
| At any other time, or twice between a restore and its recovery | 0 | |

With the calls between each restore and its recovery left out, the checker found no violation, also in the change scans that spanned them. In six forks, the last acknowledged put of
a key from that time was in the cluster afterwards (295 keys) or in a quarantined file (4), and never in neither. Deletes were not traced.

## A replica ID that two histories use

Each history can move a voter, and give one replica ID to different nodes. Membership therefore compares the node too, and the replica of the lost history waits for a removal notice, which quarantines its writes.
With equal epochs, nothing orders the two descriptors. The replica that cannot pass its fence then yields. Its node's directory keeps the other descriptor, so readiness ignores a replica that has a tombstone.

At first, a fenced replica also yielded to such a descriptor in its node's directory. That was wrong: a directory keeps the first descriptor of an epoch that it receives, and every start is fenced.
The node of the lost history returned 8 ms after the move, and gave its descriptor to the target before the controller did. The target then waited for a removal notice that no member would send, and the partition
kept two working replicas. `TestReplicaIsQuarantinedIfAnEqualEpochHasItsIDOnAnotherNode` failed in 6 of 90 runs, and in 6 of 30 under more load; ring placement was a wrong guess.
Now only a member's answer or notice counts at an equal epoch (`TestVoterPassesItsFenceAlthoughItsDirectoryHasItsIDOnAnotherNode`).
