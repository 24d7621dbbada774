# Feature level 3 starts from level 2

**Problem.** Fixes that change log entries or stored formats need a level that 0.4.0 lacks. Five open bugs existed only beside nodes of 0.3.0, whose code cannot change.

**Decision.** All such fixes share level 3. A build runs only beside the preceding release at its newest level, so the rule that refused level 0 now refuses everything below 2. Stored data of a lower level opens at level 2 after a full stop.
The lowest level is the supported one minus 1, not a constant, so that tests can still write data of level 1 through `testhook.Hooks.MaxFeatureLevel`.

**What failed.** The first check of `cluster init` was only on the coordinating node. A node of 0.3.0 can be that node, and it then founded a cluster that never served. `BootstrapConfig.Validate`, which the command also calls, now refuses members that are over one level apart.

**Tests.** `test/upgrade` runs its mixed clusters beside 0.4.0, and keeps the files and clients of 0.3.0. These tests changed with the rule:

| Test | Change |
| --- | --- |
| `TestDamagedReplicasOfBothBuildsRepairEachOther` | Its limit is 90 s again, not 8 minutes, since 0.4.0 serves patches |
| `TestHistoryFailsAfterARestoreOfAnUnavailablePartitionWithAVoterOfTheLastRelease` | It requires the report, and was an expected failure. The defect remains between 0.3.0 and 0.4.0 |
| The recovery of data of level 1, and its quarantine | All nodes stop before the upgrade. The refusal of a recovery beside 0.3.0 is deleted, because no node runs beside it |
| The repair of damaged replicas by turns of resumed snapshots | Deleted with that code, and with its expected failure for adjacent blocks. Every peer now serves patches |

**Left.** The branches that write level 1 are reached only by tests. Deleting them needs stored fixtures in place of that hook.
