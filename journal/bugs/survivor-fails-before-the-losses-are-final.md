# Replaced system voters serve if the survivor fails before the losses are final (open)

**Found by** a review of [the finalization of losses](system-recovery-is-known-only-to-the-survivor.md), and reproduced in virtual time on seven nodes.

**Symptom.** Three system voters were cut off, not powered off. The survivor was paused right after it had rebuilt the system partition, and the command failed. The three returned and acknowledged a setting, in the history that the recovery had replaced.

**Cause.** Only the rebuilt partition can make the losses final, and until then no other node refuses the three.

**Not tried.** The other nodes would have to refuse a node with a provisional loss, which could then no longer be withdrawn by its return.

**Test.** `TestReplacedSystemVotersServeNothingIfTheSurvivorFailsDuringTheRecovery` expects the failure.
