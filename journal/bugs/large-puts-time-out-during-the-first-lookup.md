# Large puts of a new client timed out beside a silent endpoint

**Found by** a reading of the client's timeouts.

**Symptom.** With a `Timeout` of 1 s and one silent endpoint of two, concurrent puts of 1 MiB failed.

**Cause.** They waited for the window of large puts, whose holders waited 3 s for the first lookup.

**Fix.** A large put waits for that lookup before it waits for the window.

**Test.** `TestLargePutsOfANewClientOutlastTheWaitForOtherEndpoints`.
