# A lease that is renewed between two reviews is missed (open)

**Found by** a review of [the restarted lease wait](lease-renewed-during-a-provisional-loss.md), and reproduced in virtual time on seven nodes.

**Symptom.** Three system voters with provisional losses were cut off, not powered off. They reached two other nodes for less than a second, shortly before the recovery. After the command had succeeded, they acknowledged a setting.

**Cause.** The survivor learns of a contact only if a review's probe coincides with it. Beside silent nodes, a review takes about 7 s.

**Not tried.** Each node could report when the probed node last called it, which needs a new field. Or the wait could count from the final loss, which adds 20 s to the outage.

**Test.** `TestSystemRecoveryWaitsForALeaseThatWasRenewedBetweenTwoReviews` expects the failure.
