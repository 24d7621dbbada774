# One stale endpoint selected another cluster

**Found by** an independent test of the clients. Three endpoints were of the intended cluster, 0.7 s away, and a fourth now belonged to a nearby one.
Seven of seven commands used the nearby cluster without an error, and an export exited 0 with 1 of 1,002 records.

**Cause.** The client waited 0.5 s after the first handshake. A later conflict ended the key-value client, but a short command had exited by then, and the administrative and Python clients ignored it.

**Fix.** The 0.5 s start only once a majority of the endpoints agrees. Until then the Go client waits for every handshake, up to the dial timeout of 3 s,
and the Python client waits 3 s. A late conflict ends the administrative and Python clients too.

**Tests.** `TestMinorityOfEndpointsDoesNotSelectTheCluster`, and its namesake in Python.

**Cost.** Without a cluster ID, the first call takes 3 s if one of two endpoints is silent.

**What remains.** [A slow minority](slow-minority-of-endpoints-is-missed.md) is noticed late, and [a short context](short-context-beside-a-silent-endpoint.md) fails beside one silent endpoint of two.

## Regression: a short timeout failed beside one silent endpoint of two

**Found by** an independent test of the fix. With `--timeout 3s`, three of three commands failed with "no progress for 3s".

**Cause.** The caller's timeout ran during the wait for a majority.

**Fix.** The first answer suspends the timeout of the key-value and administrative clients, and the end of the selection restarts it.
A shorter wait for short timeouts was rejected, because the stale endpoint would select the cluster again.

**Test.** `TestTimeoutExcludesTheWaitForOtherEndpoints`.

**Cost.** The first call can outlast its timeout by about 3 s. The deadline of a context still ends it.

## A late conflict hid that a command had been applied

**Found by** a review. The administrative client replaced the result of a running command with "wrong cluster", which reads as a refusal.

**Fix.** That error now says that a change may have taken effect, and names the cluster. A command that starts after the conflict sends nothing.

**Test.** `TestLateAnswerOfASecondClusterSaysThatACommandMayHaveApplied`.
