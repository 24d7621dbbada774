# An audit took an unavailable partition for one without holds

**Found by** an independent test of the holds. An audit exited 0 with a removed hold, while an unrelated partition was unavailable.

**Cause.** A hold that is not enforced is a finding once the cluster has any hold. The search for one turned each error, and its timeout of 2 s, into "none".

**Fix.** The timeout is deleted, and the error ends the audit with exit code 3.

**Test.** `TestAuditDoesNotTakeAnUnavailablePartitionForOneWithoutHolds`.

**Cost.** An audit of holds that are not enforced needs every partition, unless `--require-enforced` is given either way.
