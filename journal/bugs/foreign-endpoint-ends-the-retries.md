# With a cluster ID, a foreign endpoint turned a restart into a final error

**Found by** an independent test of the Python client. The Go client had the same mistake.

**Symptom.** While the cluster's own endpoint restarted for 2 s, the first call failed at once with "wrong cluster".

**Cause.** If no endpoint answered, any refusal took precedence over a retryable error.

**Fix.** The refusal of another cluster is final only if no endpoint has failed retryably. Otherwise the retryable error names it.

**Tests.** `TestClusterIDSelectsOneCluster`, `test_cluster_id_selects_the_endpoints`.

**Cost.** A mistyped cluster ID beside a dead endpoint is reported only at the timeout.
