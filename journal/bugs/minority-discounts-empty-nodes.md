# A cut-off minority discounted the other side's empty nodes

**Found by** an independent test of the lease.

**Symptom.** Three of seven nodes were cut off with the system partition's quorum. After `partition recover` on the other side, they answered 404 for new keys and acknowledged writes that were lost.

**Cause.** Their controller marked the others down within 4 s, and a lease ignores a down node without replicas. They were then three of five.

**Fix.** Such a node counts until the controller has listed it as down for 30 s. A minority has lost its leases by then, and cannot commit that. Records of earlier releases lack the flag, and count as before.

**Tests.** `TestReplacedMinorityCountsTheEmptyNodesOfTheOtherSide`; `TestEmptyNodesThatStopOneAfterAnotherEndNoLease` is its control.

**Cost.** If over half of the nodes stop within about 35 s, the others stop too, even if the former hold no replica. Each node that stays down costs one more change of the directory.
