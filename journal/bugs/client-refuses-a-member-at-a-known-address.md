# An open Go client got no directory after its nodes had exchanged addresses

**Found by** an independent test of the runbooks.

**Symptom.** The client's only endpoint was retired, and the nodes restarted at each other's addresses. After their disks had been replaced, every call failed with "the node has ID 6, expected 3".

**Cause.** A lookup required the recorded node at each known address, although any member can answer it.

**Fix.** After those attempts, it asks the same addresses without a node ID. The cluster ID is still checked.

**Test.** `TestClientWithARetiredEndpointFollowsNodesThatExchangeAddresses`.

**Cost.** A lookup that fails tries each known address twice.
