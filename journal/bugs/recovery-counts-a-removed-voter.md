# A recovery counted a removed voter, and refused for ever

**Found by** the simulation's variant with an outdated survivor, in one of 400 seeds.

**How it showed.** A move finished while one voter was cut off, and the other two voters were lost before a directory had recorded it.
`partition recover` said that the partition "needs no recovery", and it stayed unavailable.

**Cause.** The newest descriptor that any node reported was the survivor's. It counted the removed replica's node, whose tombstone refuses every snapshot.

**Fix.** The tombstone also holds the descriptor that removed the replica, from feature level 1 on. The command asks each member without a replica for its route.
Counting a tombstone as a lost voter would have been unsafe: the later members may only be down.

**Test.** `TestRecoveryLearnsOfAMoveFromTheTombstoneThatItLeft`.

**Cost.** About 100 bytes for each partition that has left a node.
