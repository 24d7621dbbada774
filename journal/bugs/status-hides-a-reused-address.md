# The status said that nothing answered at an address that another node had

**Found by** an independent test of the runbooks.

**Symptom.** Asked through an outdated node, `cluster status` said of a replaced node "it does not answer at ADDRESS", while its successor served there. `node declare-lost` did not mention the successor either.
The same held for an empty node, and for a node of another cluster.

**Cause.** Both discarded the refusal of the handshake, which names the node that answers.

**Fix.** The problem `down`, and the output of a successful `declare-lost`, name that node. The state stays `down` and the loss is still accepted, since the named node is gone and a replaced disk needs that command.

**Tests.** `TestStatusNamesTheOtherNodeAtTheAddressOfADownNode`, `TestStatusOfAnOutdatedNodeNamesASuccessorAtAKnownAddress`.

**Cost.** `declare-lost` takes up to 0.5 s more for a silent address.

**Limit.** The status still shows one directory. Put the named address first in `--endpoints` for the successor's.
