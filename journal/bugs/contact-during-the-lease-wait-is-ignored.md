# A recovery ignored a contact during its lease wait

**Found by** an independent test of [the restarted lease wait](lease-renewed-during-a-provisional-loss.md), on seven nodes.

**Symptom.** Three cut-off system voters reached two other nodes for 11 s while `partition recover 1` waited. The command succeeded, and the three then acknowledged a setting that was lost.

**Cause.** The survivor restarted its wait, but the command had read the remaining lease only once.

**Fix.** While a loss is provisional, the command asks again after each wait, and refuses after four waits. After the losses are final, it also waits for whatever lease the survivor still reports.

**Test.** `TestSystemRecoveryWaitsForALeaseThatWasRenewedDuringItsWait`. Without the fix it failed 2 of 3 runs.

**Cost.** The system recovery of five or more nodes collects the evidence once more after a wait, which takes up to 7 s beside silent nodes.
If the survivor has restarted to rebuild the partition from its directory, this command now has the 20 s wait that the next one had.

**Limit.** [A contact between two reviews](contact-between-two-reviews-is-missed.md) is not noticed.
