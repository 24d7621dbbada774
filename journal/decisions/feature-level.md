# A feature level

## Problem

No stored value said which commands every node understands. Five side effects stood in for one: a missing stamp, a snapshot reply without
`accepts_symbol_blocks`, frames without checksums, a refused get without keys, and a version distance of 2^39. Each separated only the first
release from the second. New formats were written at the first start, so no node could be rolled back. The destination lock needs more than a
check at the leader: a replica of 195fd36 decodes a lock change as an empty write, and then applies the writes that the others refuse.

## Options

| Option | Why not |
| --- | --- |
| Each leader checks its partition's members before it proposes | A replica can later move to an old node, and the node can be rolled back after the check |
| The controller commits the minimum once | A node reports the new level, and is rolled back before the commit arrives. Its disk then still opens with the old binary, and a follower that has not learned the level either can become leader and send it new entries. The replica diverges silently, and stays so after a second upgrade |
| Each node locks its disk before it reports | No rollback of a single node |
| The level rises only on an operator's command | A forgotten command leaves `copy` unusable, on a cluster that looks upgraded |
| **Two commits** | Chosen |

The first commit makes the level *required*. Each node stores that in its identity file, and from then on refuses older peers. The second makes it
*active*, once every member has reported the first as stored. So no new format exists while any member's disk would open with an old binary.
The node that is rolled back between the two is refused, holds the second commit, and is named in the status.

## Details

- **195fd36 has to refuse a directory without knowing about levels.** It reads the identity file before the log and the store, and exits on a
  newer format version without setting the data aside. That version is therefore 2 plus the required level. The test compares the hash of every file.
- **A restored disk forgets the level.** Handshakes carry it, and a node stores a peer's levels before it admits a peer that may use more than it
  requires. With the old binary on such a disk, the peers refuse.
- **A down member holds the level** even if its last report was new: it may be down for a rollback. A new controller trusts no stored report.
- **The levels merge by their maxima** in the directory, the handshake and the reports. A recovery of the system partition cannot lower them.
- **Replicas apply every format at any level.** Nodes learn the level at different times, so a state machine that read it would diverge.

## What went wrong

- The hold is a setting, and a controller of 195fd36 refuses unknown settings. It does keep one that a newer controller stored. The command therefore
  works at the latest while the last old node is stopped. A server flag would avoid this, but raising the level would then take a restart.
- The first test expected a refused old node to log the reason. 195fd36 logs a failed dial only at the debug level, so the peers log it instead.
- The refusal of protocol version 1 was `FAILED_PRECONDITION`, on which administrative commands exit 1. For `cluster init`, that means "already
  initialized". It is now `INVALID_ARGUMENT`.
- The mock server of the client's tests had never sent a page checksum, because 0 meant the first release. With that exemption gone, it does.

## Removed with the first release

Protocol version 1, except for recognizing its handshake in order to refuse it; the five side effects; the conversion of symbol blocks for pages and
snapshots; replies without a watermark or a page checksum; the lost-node lists of gossip and reports.
The client's merge of rows into blocks stays, because change pages hold both. The version distance guarded against a recovery by the first release. Such a replica has no history, so no watermark's head is in it.

## Level 1 as the floor

Running beside 0.2.0 cost 14 checks of the level, a second stored form of two lists of spans, a read-only command without generations, and client code for leaders that
apply a part of a divided write. Two known issues and clauses of five others existed only in such a cluster. A rolling upgrade now starts from 0.3.0 at level 1.

A stopped directory of level 0 must still open, and a node cannot see from its disk whether the others have stopped.

| Option | Why not |
| --- | --- |
| Store level 1 when the directory opens | After a mistaken rolling upgrade, 0.2.0 cannot reopen that node. Its handshake would also raise the level of 0.3.0 peers that the operator holds at 0 |
| Keep the stored level 0, and write the formats of level 1 | The earlier release could reopen the directory, and would misread it |
| A flag that confirms the stop | A false statement has the first effect |
| **Ask the peers first** | Chosen. If one answers at level 0, the node exits before it starts a replica. Otherwise it stores level 1 |

If every peer is unreachable for that 1.5 s, the first effect remains. It loses nothing: 0.2.0 is refused from then on, and 0.3.0 supports level 1.
