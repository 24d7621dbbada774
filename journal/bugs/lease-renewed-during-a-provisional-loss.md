# A recovery did not wait for a lease that was renewed during a provisional loss

**Found by** a review of [the refusal of provisional losses](only-the-survivor-knows-of-a-recovery.md).

**Symptom.** In a cluster of seven, a cut-off pair had provisional losses. It then reached two other nodes for 10 s, but not the survivor. Both partitions were recovered right after that, with no wait, and the pair acknowledged a put.

**Cause.** The 20 s wait counted from the declaration. A provisional loss refuses no node, and is withdrawn only if the node that holds it gets an answer, so the pair renewed its leases meanwhile.

**Fix.** The wait starts again whenever a review of the loss finds that any node reaches the lost one.

**Test.** `TestRecoveryWaitsForALeaseThatWasRenewedDuringAProvisionalLoss`. Without the fix it failed 5 of 6 runs.

**Cost.** Up to 20 s more in that case.

**Limit**, by reading. A contact that starts and ends between two reviews, which are 0.5 s apart in a small cluster, goes unnoticed. Counting from the final loss would cover it, but would add 20 s to every recovery of a lost system quorum.
