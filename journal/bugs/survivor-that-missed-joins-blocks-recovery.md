# A system survivor that had missed joins blocked every recovery

**Found by** an independent test of [the refusal of provisional losses](only-the-survivor-knows-of-a-recovery.md), which extended the outage to the data partitions.

**Symptom.** Node 3 was down while nodes 4 to 6 joined. All other system voters were then destroyed. `partition recover 1` failed with "node 4 does not exist", and the data partitions were refused until it succeeded.

**Cause.** The survivor knew no running peer, and fetched a caller's directory only for an unknown final loss. So it never learned of the nodes whose loss it had to confirm.

**Fix.** A node without a controller fetches the newer directory of a caller that asks it to probe a node that it does not know. Each declaration of a loss sends such probes to all members.
If an endpoint does not know the node of `declare-lost --force`, the command asks one that does. Without that, the test failed 14 of 40 runs; with it, none of 200.

**Failed attempt.** Fetching from any unknown caller made a removed node set its data aside, since that caller refuses it. Two existing tests failed. Probes go only to members.

**Test.** `TestRecoveryContinuesFromASystemSurvivorThatMissedJoins`.

**Cost.** One fetch of the directory.

**Limit.** The survivor must run this release, and `--endpoints` must name a node that knows the joins.
