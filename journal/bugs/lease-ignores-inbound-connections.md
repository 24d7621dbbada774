# A blocked port beside a down node ended the third node's lease

**Found by** reading, in an independent test of client histories. The [lease](replaced-pair-keeps-serving.md) was never released without this fix.

**How it showed.** One of three nodes was down, and another accepted no connections. Raft worked on the connection that this one had opened,
but after 15 s the third node stopped serving, and every partition with it.

**Cause.** Only the answers to a node's own calls renewed its lease.

**Fix.** A peer's poll counts too. It could have been delayed, so the node asks the peer to confirm that it has accepted the response, and counts from the poll's arrival.
The peer confirms nothing to a lost node or a superseded process. The node ignores a confirmation from a peer with a newer directory or an unknown loss,
since its own call would have fetched those first. It then loses its lease as before, and so it does beside a peer of `195fd36`.

**Tests.** `TestBlockedPortBesideADownNodeEndsNoLease`, `TestOnlyAConfirmedPollOfANodeWithoutNewsIsAContact`, `TestPollOfASupersededProcessIsNotConfirmed`.
On processes, with a wrong `--advertise`, the lease ended twice in a minute before the fix, and never after it.

**Cost.** A poll of a node whose lease is over 3 s old takes two calls instead of one. Three new gossip fields, which earlier releases ignore.
