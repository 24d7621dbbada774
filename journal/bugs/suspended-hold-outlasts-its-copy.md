# After an abandoned copy, any later copy changed held keys

- **Found by:** a tester, who killed a copy that was renewing a hold, unlocked the destination, and copied a third cluster into it. That overwrote and deleted held keys, and exited 0.
- **Cause:** a suspension is the generation 0 in the stored hold. Nothing tied it to the lock under which an `admin` had made it.
- **Fix:** a partition ends the suspensions in an interval whenever the lock there changes its state or its generation. The hold gets a generation that its source lacks, so the next copy from that source suspends it again, which needs `admin`.
- **Rejected:** comparing the hold's source with the lock's still admits a later copy with the `write` role. A copy ID in the hold changes its stored format.
- **Test:** `TestCopyFromAnotherClusterChangesNoHeldKeyAfterAnAbandonedCopy`, `TestSuspensionOfAHoldEndsWithTheGenerationOfItsLock`, `TestEndSuspensionsChangesOnlyTheSuspendedHoldsOfItsInterval`.
- **Cost:** the acquisition and the release of a lock read one byte of each hold. A change of the lock's history reads none.

A lock's generation is no secret, so a modified client with the `write` role can still pose as the holder while that lock is held.
