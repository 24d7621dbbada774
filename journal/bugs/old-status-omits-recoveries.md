# `cluster status` of 0.3.0 lists no recovery (open)

**Found by** an independent test of the upgrade. Its jobs and scans do notice the recovery.

**Cause.** A recovery is recorded in the descriptor's `Recoveries`, and 0.3.0 reads only `RecoveryTimes`.

**Looked at.** A refusal needs a request that differs between the two releases. Their handshakes, `Directory` and `GetStatus` are equal, and the status of 0.4.0 must work during an upgrade.
Adding the time to `RecoveryTimes` would make 0.4.0 list and count each recovery twice.

**Left.** The next release can refuse both, if this one marks its requests. The changelog says to replace the executable.

**Test.** `TestStatusOfTheThirdReleaseListsARecovery` expects the failure.
