# The simulation took a repeated step of a move for the next one

**Found by** one of 47 fresh seeds, after the simulation began to switch read-only mode: "it continues a move while the added replica 8 holds entry 228, and not the previous step at 229".

**Cause.** The test was wrong. Entry 228 switched the mode and took the epoch, so the promotion at 229 had no effect, and the leader repeated it at 230. The check reads only membership entries, and took 229 for applied.

**Fix.** A proposal of the stage that the check already has is no continuation. Every real step changes the stage, or ends the move.

**Test.** The end of `TestMoveDemotesOnlyOnceTheAddedReplicaHoldsItsPromotion`. The seed does not replay on later code.
