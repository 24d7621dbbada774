# A recovery trusted the directory of replaced nodes

**Found by** an independent test of [the search for a successor](recovery-continues-from-a-removed-replica.md), which had caused it.

**Symptom.** Two nodes that an earlier recovery had replaced ran again, and elected a controller. A second recovery then continued from a removed replica, although the successor was known and only down.

**Cause.** The command merged every directory that it found, by version. Versions come from the clock, so the replaced nodes' later controller undid their final losses.
Their leader then counted as the system partition's, which waived the answers of the other nodes.

**Fix.** Versions order the directories of one history only, and a recovery of the system partition starts another. The command fetches whole directories, and takes the latest recovery first.

| The directory has | Result |
| --- | --- |
| An earlier recovery epoch of the system partition | Ignored, as is a leader with such an epoch, and such an update from a known node |
| A later recovery and an earlier version, or a later version without a known final loss | Refusal that names both addresses |
| Anything else | Merged |

**Tests.** `TestRecoveryIgnoresTheDirectoryOfReplacedNodes`, `TestRecoveryRefusesBetweenTwoHistoriesOfTheSystemPartition`.

**Cost.** Without a controller, one whole directory from each address at which an unexpected node answers.
