# A node that only the operator reaches slows each recovery

**Found by** an independent test of [the broadcast of losses](only-the-survivor-knows-of-a-recovery.md), on seven nodes.

**Symptom.** Beside such a node, each `partition recover` took 2.1 to 3.5 s instead of 0.15 s. Every recovery succeeded.

**Cause.** Its directory stays old, so each command declares the losses there, and waits while it tries its silent peers.

**Not tried.** This is a cost of the broadcast. A shorter wait could skip a slow node that the replaced members can still reach. Stopping or reconnecting the node should avoid the delay.
