# A recovery reported a failure after it had succeeded

**Found by** an independent test of recovery with TLS.

**Symptom.** A cluster with another CA had the address of a destroyed leader. `partition recover` rebuilt the partition, and then exited 3 without the interval of the lost writes.

**Cause.** The wait for the new leader asked the former one first, and took the failed handshake as final.

**Fix.** A member to which no request could be sent counts as silent. If no leader answers, the error includes the handshake's.

**Test.** `TestRecoverySucceedsBesideAnotherAuthorityAtTheAddressOfALostLeader`.

**Cost.** If a partition's leader has an unacceptable certificate, commands for that partition fail after their timeout instead of at once.
