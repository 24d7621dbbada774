# A check-in missed a peer that had restarted

**Found by** the rerun of [a restarted survivor](restarted-survivor-omits-its-recovery.md), which still lost two puts in one of two runs after that fix.

**Symptom.** A replaced pair resumed after the survivor had restarted, and served although the survivor could have told it of the recovery.

**Cause.** The check-in used the connection to the peer's previous process, and did not repeat the failed call. After a reboot of the peer, nothing closes that connection before its first use.

**Fix.** A check-in repeats a call once if it was sent and failed with a retryable error. Its 1.5 s limit is unchanged.

**Test.** `TestCheckInLearnsARecoveryFromAPeerThatHasRebooted`.

**Cost.** One more connection attempt to such a peer.
