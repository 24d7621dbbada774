# Evidence for a restart

> **Partly superseded** by [exclusion-witnesses](exclusion-witnesses.md). The choice of witnesses, the exclusion at a clean stop and the sole witness of a cluster of three are replaced.

## Problem

The first fence (`old-disk-fence.md`) asked every other voter that was not lost. That was too much in daily life: beside one
dead node, a peer's restart stopped 9 to 18 of 72 partitions for good. It was too little after a loss, which counted as an
answer: an old disk beside an outdated node lost 50 of 50 acknowledged writes.

## Options

| Evidence | Outcome |
| --- | --- |
| A final log position that peers record at a clean stop | Unsafe alone. Stop all, copy A, run A and B, restore A, start A and C: C's record matches the copy |
| Demoting a silent voter | Changes the quorum, and costs two log entries for each partition at every outage |
| An out-of-sync record in the system partition | The system partition has the same problem, and a returning node would need the controller |
| Inode numbers and change times | Block snapshots keep them |
| **A marker outside the data disk, for one boot** | Chosen for crashes and stops. A mapped file, so one store for each sync |
| **Stamps on the peers** | Chosen. The marker cannot see a clone that ran on another machine |
| **An exclusion with witnesses** | Chosen for reboots. One record for each node, not for each partition, and no change to Raft |

## The argument

Each start is a gap, in which another process may have made promises. A replica may skip a voter if no gap since it was last
complete can hold a promise to that voter. Its log stores that sequence, so the evidence is atomic with the entries.

Two processes from one disk state must meet a common node. A process with no marker and no exclusion asks all voters, so the
one with the marker needs only a quorum. A process that relies on an exclusion asks most witnesses and the third voter, so the
one that ends it needs half of the witnesses, or that voter.

## What cannot be had

- **Three nodes, power loss, and a cut-off node's return.** If A may form a quorum with the returning C while B is away, then B
  cannot later vouch for an A that has rebooted: both histories look the same to B. A fourth node as a witness separates them.
  With one witness, an outage is recorded only after a minute, so short ones keep the first property and long ones get the second.
- **A reboot of the whole cluster, with one node missing.** It is identical to a restore of every remaining node from snapshots
  of a clean stop, where the missing node holds the newer writes. It waits. Without the reboot, the markers decide.

## Wrong guesses

| Guess | Found by | Fix |
| --- | --- | --- |
| A restored witness is too unlikely to matter, and trusting it allows the reboot of a whole cluster | The independent check: restoring one zone of nine nodes lost 200 of 200 writes, and restoring nodes one after another lost 69 | A witness counts only while its own marker is continuous, exclusions are renewed, and an answer counts only once both nodes store each other's stamps |
| A learner needs no fence after a read barrier | Reading; the search confirms it in 7,999 states | A second snapshot can go to a clone. Only the leader that added the learner exempts it, once. Otherwise the move is rolled back if a voter is down, and a fenced learner is never promoted |
| Learners need not be asked | The search, after 336,660 states: a demoted replica that did not know it was elected with a clone's vote | The demoted replica is asked. With an exclusion every learner is, since a promotion can commit without the third voter |
| The leader has whatever is committed | Reading | Two followers can commit what the leader has not synced. It now reveals no commit beyond its own sync |
| An excluded node makes itself heard when it returns | A unit test | One that lacks the replica sends nothing. The leader sends it probes in place of heartbeats |
| Half of the witnesses always survive | The simulation, 2 of 48 seeds | The third voter can end an exclusion for its partition, and a forced loss counts as a stored stamp |
| A long silence is the peer's fault | A test that heals a partition | A node that had been cut off excluded its last peer to reconnect. Its timers now restart |

The rebuild of a damaged replica from a lagging peer discarded acknowledged entries when the shared log had been reclaimed
meanwhile. Pinning the log would fix that one path. Instead, any start whose log begins after the applied entry resets the
replica's evidence, which also covers a crash during the rebuild and a store that is older than its log.

A node that missed a split gets the right side by a snapshot, which has no evidence of its own. It inherits that of the replica
whose span it takes over; without this, 1 in 25 simulated returns of a cut-off node waited for a dead one.

## Size of the search

At `8b57440`, the deep search passed 19 scenarios with 124 million states. It had four nodes, fixed witnesses, a constant log position and no recovery.

At `68b35f7`, it passed 38 scenarios with 146 million states, 68 million of them in the largest, in about an hour of CPU time and 6 GB. It finds each of
13 planted defects. Its new steps found one fault: a fence that forgot the answer of a node lost by force shortened the log to reach without reporting it.
