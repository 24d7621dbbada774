# A loss that was declared at a decommissioned node had no effect

**Found by** an independent test of recovery with servers of 195fd36.

**Symptom.** `declare-lost --force` exited 0, and `partition recover` still asked for it.

**Cause.** The command used the endpoint that answered first. A decommissioned node of that release keeps the provisional loss, and no command asks a removed node.

**Fix.** The command prefers an endpoint that answers and is not the address of only removed nodes.

**Test.** `TestLossIsNotDeclaredAtADecommissionedNode`, which checks where the request goes.

**Cost.** One more lookup in that case, of up to 3 s. With no other endpoint, the old behavior remains.
