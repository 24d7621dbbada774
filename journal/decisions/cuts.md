# Cuts

## Problem

A scan reads each page at another moment. A photo application that was exported for 31 s under light writes restored a state that never existed: 1,061 of 2,601 deleted photos were back,
2,184 were in several albums, and `verify` passed. A record that moved twice was lost. The export's catch-up only narrowed that window.

The goal is a state that a simultaneous power loss could have left: if B was sent after A was acknowledged or read, and B is in it, so is A. Tokens had to stay position-only, and no safety property may depend on a clock.

## Protocols

These were searched in a prototype model with two keys, three nodes, one split, two elections, one retry and timeouts at any moment.

| Option | Result |
| --- | --- |
| **Pause proposals, and log the cut once all have paused** | No wrong cut in 66,928,760 states |
| Log the cut first, and hold the replies to later writes | Wrong: a get sees the held write |
| Also hold reads | Right with fixed leaders, wrong after an election |
| Epochs or hybrid clocks that clients carry | Right for one client. Wrong if B's sender heard of A elsewhere, as through a queue |
| Closed timestamps and a commit wait | Not searched. It needs no pause, but its safety depends on clocks, and sequential callers have no sync interval that would hide the wait |
| A pass, and then rounds of changes until one is short | Calculated for uniform overwrites at 300,000/s over 4 billion keys: a pass of 1, 2 or 3 h needs 3, 5 or 11 rounds and stores 1.17, 1.44 or 2.04 times the data. One of 4 h never converges |

The last remains the export's fallback, with one round as of a short cut. The model in `internal/control/cuts/search_test.go` pauses single leaders, as the code does, and not whole nodes. It has 2,587,137 states with one election.

A prototype of 272 lines on five processes, with 32 moving records, splits, moves and one kill in each export:

| Export | Inconsistent | Records lost |
| --- | --- | --- |
| Without a cut | 20 of 20 | 42 of 640 |
| As of a cut, also when made during kills and suspensions | 0 of 160 | 0 |
| With pauses that did not overlap | 15 of 20 | 69 of 640 |

Its write p99 on three nodes with 48 replicas each was 8.5 ms without cuts, 8.5 ms with one every 5 s, and 10.2 ms with one every second. With 256 replicas, it was 11.6, 11.1 and 15.8 ms. So pauses have a budget.

The model assumes that a leader's log has every committed entry. After disks are restored across a split, a leader can lack that split, and then refuses reads and writes. The first version let it log a cut,
which returned its outdated records as a valid state. A pin is a read, so it now has the condition of a read barrier (`TestLeaderWithAnOutdatedLogMakesNoCut`, which failed before).

## Pins

| Option | Why not, or why |
| --- | --- |
| Old versions in the store, as in TiKV or CockroachDB | Every page would filter versions, which ends the sending of stored blocks unread, and snapshots would have to ship them |
| Pins on disk | They would outlast a rolling restart, at the cost of a stored format and its erasure. Losing a cut costs only time |
| An open Pebble iterator, as in the prototype | It holds one or two memtables, which Pebble charges to a cache of eight. The six cuts of a continuous backup, or a few staggered exports, would take all of it |
| **An eventually file-only snapshot** | It holds no memtable after the next flush. Opening one takes Pebble's mutex, so it runs on the worker that applies the entry and not on the event loop |

Closing such a snapshot does not remove its tables: Pebble only lists them until its next flush, which an idle store never makes. The maintainer therefore flushes (`storage/pin_limits.go`).

In the prototype, four hours of peak writes took a store from 1.4 to 1.7 times its compacted size to 3.0 to 3.2 with one pin, flat after an hour, and to 7.2 with four, an hour apart. A pinned page cost 3.4 to 4.5 µs a record, and a live one 3.2 to 3.5.

The prototype suggested a limit of two long cuts. But every export makes a cut, and 40 exports run at once. So the limit is room: one copy of the store for each pause. Requests that wait together share a pause, and so its pins.

**Memory.** The first limit was one pin for each replica that the node admits, over all cuts. A continuous backup keeps six cuts, so a node above a seventh of its replica limit refused further ones, also an export's.

| Option | Why not, or why |
| --- | --- |
| An idle replica shares its last pin | Not built. Under hashed writes no replica is idle |
| A node drops its oldest shared pins by itself | Not built. The controller would list cuts that no segment can read |
| **Separate limits for shared cuts and the others, each with a minimum for each replica** | Neither kind displaces the other, so a pause serves only one kind. If a node refuses a shared cut, the controller deletes the one that expires first |

The minimums are four and two. By calculation, a pin keeps at most 16 KiB of written keys alive, so six pins fit the 128 KiB of a replica.

**Erasure.** A pin that is made just before a purge keeps the purged file, so stores purge within `purge-after` minus `max-cut-age`. That costs half as many purges again, also without cuts. The alternative was a deadline for each pin,
from the oldest window whose rewrites are unfinished. It needs a further stored time, and gives cuts a lifetime that users cannot predict.

The first design dropped pins before each final purge. But a final purge also starts when a user deletes every key, which would have lost the cut that is most needed. Only a decommission drops them.

## Leases

Nodes pin only the entries whose leases they have, so a restarted or lagging replica does not pin a cut that has ended. The controller sends the leases itself, as relative times. The directory would have carried them to every client and every node's disk,
with absolute times. The controller chooses a new ID for each attempt: with the client's ID, a node that missed a lease could have served the pins of a failed attempt.

A cut that a rolling restart had lost stayed listed, and reserved a copy of each store, until it expired. Now each node reserves room only for the cuts of which it has pins,
and names those in its answer to the leases, so the controller deletes the others. A survey for each listing would have cost every round of every segment a message to each node.

## Large clusters

[Cuts at scale](cuts-at-scale.md) has the later changes.

- The pauses need only overlap, so slow nodes pause first. With one node 30 ms slower than three others, those pause for under 10 ms on virtual time.
- One leadership transfer or split anywhere fails an attempt. With 40 partitions and about 300 transfers a second on virtual time, which stands in for a large cluster that rebalances, no cut succeeded within 3 s.
  So the preparation delays those until the pause ends, and the client's retry finds the earlier ones finished. A hold lasts at most half of the time, or a cut that keeps failing would stop the repair that it waits for.
- The reply to a pause is empty. Coverage is checked before the pause, since it only saves a useless attempt.
- The first version sent one message for each interval, sorted all replicas in the preparation too, and polled for pins from 25 ms on. With 200 processes and 10,000 partitions, a cut every 5 s took the controller from 7% to 20% of a core.
  That machine had a load average of 150 on 32 cores, so its median pause of 107 ms says nothing about the protocol.
  Packed intervals, fewer lists and a wait on the nodes replaced that. [A later entry](cuts-at-scale.md#measurements-cuts) has newer figures.

## Finding pins

Asking the controller for each cut's placement would have needed a second path for when it is down. A client instead asks the present replicas, and only if none has the pin every node, once for all its workers.
A move replaces one replica at a time, so that is rare. A cut counts as lost only if the partition serves plain pages, because a node that is down may return with its pin.

## Tests

The simulation's ordinary clients write about 100 times a second, and wait for each reply, so a paused node soon blocks them all. The scenario for cuts therefore writes at a fixed rate, and holds one node's steps while that node's partitions split or change their leader.
Of 32 seeds, these found each planted bug: an early resume 26, an entry after a timeout 14, an entry in a later term 14, an entry in a split's right side 12, and the resume of a late node 25.
