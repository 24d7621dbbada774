# The simulated operator could hide a wrong refusal

**Found by** a review of the test. After a refused recovery, the operator declared any awaited node lost whose address an older node had. That included a machine that was wiped twice.

**Fix:** the simulation records the store ID in each wrong data directory, and the operator declares only the node of such a store lost. Its node ID would not do: the cluster can register a node that never saves its ID.

A sweep of wrong directories then found that the operator ignored the other documented refusal for such a node, "may have moved to nodes". It also ignored such a node if the directory still listed it as active. It now follows both refusals, and then repeats the recoveries from the system partition.

**Test:** `TestSimulation` with `-scenarios 'wrong data'`.
