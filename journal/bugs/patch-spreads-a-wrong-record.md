# A patch gave a wrong record a second vote

**Found by** listing the ways in which one replica's records reach another, after the same bug in moves, repairs and catch-ups.

**Cause.** A patch copies the records of a damaged block from one peer. If one of them was wrong, the next check saw two independent replicas against the right one, whose quarantined copy was then erased.

**Fix.** A patched replica records its sender as its source, as after a snapshot. So the two are one vote, a check follows within 5 s, and a differing third replica is disputed and kept.

**Test.** `TestPatchedReplicaIsNoIndependentVote`.

**Cost.** One check of the partition after a patch.

**Not done.** A replica that has stopped at its damage records no source, since its applier has failed. It reopens on patches only if no peer can send a snapshot.
