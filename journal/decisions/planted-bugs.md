# Planted bugs

A test that cannot fail proves nothing. Each safeguard below was removed, one at a time, in a scratch
copy of the tree with the block-file storage. Then the simulation's fixed seeds ran (24 at first, later
40), and the tests of `position`, `storage`, `raftlog`, `replica`, `node` and `pageserver`.

| Safeguard | What was planted | Tests that fail | Simulation seeds that fail |
| --- | --- | --- | --- |
| Ownership check of a page | `ownership.grant` keeps the first span, through splits and removal | `TestPageAfterRemovalIsRefused`, `TestPageAfterSplitEndsAtTheNewBound` | 21 of 40: missed and stale keys |
| The same, on removal only | `ownership.revoke` does nothing | `TestPageAfterRemovalIsRefused` | 10 of 40: missed keys |
| Ownership check of a point read | `readKeys` skips it | `TestPageAfterRemovalIsRefused` | 1 of 24: a missed key |
| Ownership check of a write | `ApplyWrite` skips it | `TestWriteProposedBeforeSplitIsRejected` | 3 of 40: not linearizable; one did not recover |
| Iterator error check | `deltaSource.next` and `View.Close` ignore Pebble's iterator error | `TestCorruptFilesFailReadsUntilReplaced` | 0 of 24 |
| The same for block files | `blockSource.next` takes an error for the end | `TestReadErrorsNeverGiveShortPageOrFalseNotFound`, `TestCorruptFilesFailReadsUntilReplaced` | 2 of 40: missed keys |
| Key tiebreak | `FindSeparator` returns the next hash between keys with equal hashes | `TestSeparatorAndSuccessorLieBetweenPositions`, `TestCollidingHashesAcrossPagesBlocksAndFiles`, `TestEngineMatchesModel` and two more | 36 of 40: missed keys, replicas that differ |
| Log sync | `writeAndSync` does not sync | `TestAcknowledgedWritesSurvivePowerLossOnAllNodes`, `TestCrashKeepsSyncedChangesAndPrefixOfOthers` | 9 of 24 |
| Deduplication | `findRecord` finds nothing | `TestRetryAppliesOnceAcrossSplitMoveAndRestart` | 14 of 24: a value with a second version |
| Old-disk fence | `newRaisedFence` returns a lifted fence | `TestOldDiskAndLaggingReplicaRefuseToServe`, `TestOldDiskVotesOnlyForLogsThatReachItsFloor` and two more | 3 of 24: one not linearizable, two did not recover |
| A page against a file rewrite | `OpenView` holds no reference to its files | `TestViewAndBodyOutliveRewriteAndReplace`, `TestEngineMatchesModel` | 1 of 24: a panic |
| The same, while the page is sent | The page body holds no reference to its file | `TestViewAndBodyOutliveRewriteAndReplace` | 0 of 24 |
| Read barrier | `queueBarrier` answers at once | `TestOldDiskAndLaggingReplicaRefuseToServe` and seven more | 24 of 24: stale and resurrected keys |

## What the exercise changed

- No simulation seed caught the missing ownership check of a point read. `TestPageAfterRemovalIsRefused`
  now also reads a key through the outdated reader, and the simulation delays more reads after their barrier.
- The simulation missed the ignored iterator error, since Pebble's cache served every read. It now runs
  most seeds without that cache. The fixed seeds still miss it: recent writes are mostly in a memtable,
  so a read error rarely meets them. The storage test is the guard there.
- The simulated network takes a whole page at once, so a body never outlives a rewrite of its file in
  the simulation. The storage test is the guard there too.

## Repeated at `6df4bf6`

Each bug was planted again after the changes to the write path and storage. `osfs` joined the unit tests, and the default run of
`test/promises` is new. Every bug fails at least one test.

| Planted bug | A unit test that fails | Simulation seeds of 40 | `test/promises` |
| --- | --- | --- | --- |
| Ownership check of a page | `TestPageAfterRemovalIsRefused` | 21 | Fails |
| Ownership check of a write | `TestWriteProposedBeforeSplitIsRejected` | 35 | Fails |
| Iterator error check | `TestCorruptFilesFailReadsUntilReplaced` | 2 | Passes |
| The same for block files | `TestReadErrorsNeverGiveShortPageOrFalseNotFound` | 1 | Passes |
| Key tiebreak | `TestCollidingHashesAcrossPagesBlocksAndFiles` | 40 | Fails |
| Log sync | `TestAcknowledgedWritesSurvivePowerLossOnAllNodes` | 12 | Fails |
| The sync thread skips `fdatasync` | `TestSyncThreadReportsError` | 0 | Fails |
| Deduplication | `TestRetryAppliesOnceAcrossSplitMoveAndRestart` | 26 | Fails |
| Old-disk fence | `TestOldDiskAndLaggingReplicaRefuseToServe` | 3 | Passes; it failed in one earlier run |
| A page against a file rewrite | `TestViewAndBodyOutliveRewriteAndReplace` | 0 | Passes |
| The same, while the page is sent | `TestViewAndBodyOutliveRewriteAndReplace` | 0 | Passes |
| Read barrier | `TestOldDiskAndLaggingReplicaRefuseToServe` | 40 | Fails |

## The fixes of restarts, removed again at `c52c5eb`

A scenario can decay as the code changes, so a model that had written none of these fixes removed each from a copy of the tree.

| Removed | A test that fails | Seeds that fail, and their selection |
| --- | --- | --- |
| The fence takes only a forced loss for an answer | `TestOldDiskAndOutdatedReplicaDoNotReviveOldVoters` | 0 of 16 with `-scenarios outdated`: no minority can record the loss |
| A minority declares no loss, and the other voters must know of a forced one | `TestMinorityEvictsNoNode`, `TestLossOfTheOnlyCurrentReplicaIsRefused` | 12 of 32 with that scenario: each that made the declaration |
| A rebuild resets the log's durable index | `TestReplicaRebuiltFromALaggingPeerKeepsItsLog` | 0 of 132 with `-faults 'read errors\|^crash$\|slow step'` |
| The same, and a reset log raises the fence | The same | 4 of 68 with `-faults lagging` |
| A sole voter needs its marker | `TestRestoredDiskOfASoleVoterServesNothingOutdated` | 8 of 8 with `-scenarios 'sole voter'` |
| A copied marker is no evidence | `TestMarkerThatIsRestoredWithTheDiskIsNoEvidence` | 8 of 8 with `-scenarios 'with its marker'` |
| A move waits for the new replica | `TestScripts` | 8 of 8 with all faults |
| Vacated spans are saved | `TestNodeThatMissedASplitRestartsBeforeTheRightSideArrives` | Not run |
| A waiting replica names a node, in the fence and in its group | `TestReplicaNamesVotersThatAnsweredAndThenDied` | Not run |
| The same, only in the fence | **None** of `fence`, `group` and `node`. `TestWaitNamesTheSilentVotersIfAllAreForcedLost` is new, and fails | Not run |

`TestOldDiskAndOutdatedReplicaServeNothing` passed with each of the first two removals: its outdated nodes never hear of the loss.

## The faults of `195fd36`, case by case

A model that had written none of the fixes removed each from a copy of `a2d16b4`. Without a removal, the same tests and seeds passed. The seeds ran one scenario, with
`-faults '^new latency target$'`. "Earlier" marks a result of the previous section, which was not repeated. **Bold** tests are new or corrected, and (P) marks real processes.

| Case | Test | Removed | Failure |
| --- | --- | --- | --- |
| A second leader | `TestRestoredDiskOfASoleVoterServesNothingOutdated` (P) | A sole voter needs its marker | Earlier; 8 of 8 seeds |
| A restored marker | `TestMarkerThatIsRestoredWithTheDiskIsNoEvidence` (P) | A copied marker is void | Earlier; 8 of 8 seeds |
| A restored marker | `TestServerRefusesARuntimeDirectoryThatCanBeRestoredWithTheData` (P) | Both refusals of `validateMarkers` | The server starts in 5 layouts where it must exit 2 |
| Synced entries are lost | `TestReplicaRebuiltFromALaggingPeerKeepsItsLog` | A rebuild resets the durable index | Earlier |
| A move lowers redundancy | `TestScripts` | A move waits for the new replica | Earlier; 8 of 8 seeds |
| Two outages in a row | `TestZoneReturnsDuringTheOutageOfAnother`, `TestNodeReturnsAfterTwoOthersHaveFailed` (P) | `canAlwaysEnd` always holds | Writes fail for 60 s, as with `195fd36`; 1 of 16 seeds |
| A clean stop is worse than a kill | `TestTwoOfFiveNodesServeAfterAllHaveStoppedCleanly` (P) | A stop saves an exclusion of all nodes again | The replica waits for the third voter, as with `195fd36`; 3 of 16 seeds |
| Power loss just after a start | **`TestPeerThatWasDownBeforeAStartIsExcludedEarly`** (P) | `firstContactTimeout`, and the use of the directory's `IsDown` | No start excludes the peer within 2 s; 10 of 16 seeds. Either removal alone fails a test of `lineage` |
| A wait names nobody | `TestReplicaNamesVotersThatAnsweredAndThenDied` | A waiting replica names a node | Earlier |
| A witness without replicas reboots | **`TestVoterRebootsAfterAWitnessWithoutReplicasHasRebooted`** (P), `TestExclusionOutlastsTheRebootOfEachWitnessInTurn` | Polls and the stamp of a start go only to peers | The exclusion is never renewed; 1 of 16 seeds. Either removal alone fails another test of `lineage` |
| It becomes a learner | **`TestNodeWithoutReplicasAnswersAProbeWithAStamp`** | A node stores its stamp on whoever probes it | Its answer has no current stamp |
| Dead witnesses | **`TestVoterRebootsAfterHalfOfItsWitnessesHaveFailed`** (P), `TestSilentWitnessesWithoutReplicasAreReplaced` | The renewal for a silent witness | The dead witnesses remain |
| A late witness | **`TestVoterRebootsWithAWitnessThatWasDownWhenTheExclusionBegan`** (P), `TestWitnessThatConfirmsLateIsAdded` | The renewal when more witnesses respond | The witness is never added; 3 of 24 seeds |
| A missed split | `TestNodeThatMissedASplitRestartsBeforeTheRightSideArrives` | Vacated spans are saved | Earlier |
| Splits without end | `TestHotPartitionSplitsOnlyIfBothSidesStayBusy` (P) | Two windows must overlap | Sequential keys leave 4 partitions, not 1. Removing the minimum size fails `TestLoadThatASplitWouldNotSpreadSplitsNothing` |
| A flapping node | `TestFlappingNodeIsReportedAndGetsNoLeaderships` (P) | The report of repeated outages | The problem never appears |
| A flapping node | The same | Its use by leaders and by the advisor | The node keeps leaderships. Removing only the first use fails a test of `health` instead |
| Leaderships pile up | `TestFirstNodeToRecoverFromACommonFaultTakesNoLeaderships` | `affectsEveryQuorum` | The node leads 18 partitions, not 6 |
| A copy has no ballast | **`TestSmallCopiedDataDirectoriesReopenOnTheirBallast`** (P) | The files' size, and the check of their blocks | The copy occupies no blocks, as with `195fd36`. Either removal alone fails `TestBallastFilesThatHoldNoSpaceAreAllocatedAgain` |
| A wrong `--advertise` | `TestRestartWithAWrongAdvertisedAddressLogsThatAddress` (P) | `CheckOwnAddress`; separately, the address in the health problem | Each warning is missing |
| Alerts miss their cases | `TestEveryAlertFiresInItsCaseAndNoOther` | In turn, the new conditions of `TelwickDataSetAside` and `TelwickPeersUnreachable`, and `TelwickReplicasWaiting` | Each alert is missing |

Three tests passed without their fix:

| Test | Reason | Correction |
| --- | --- | --- |
| `TestNodeWithoutReplicasAnswersAProbeWithAStamp`, and all of `lineage` | A later fix sends the stamp at every start, except to nodes that are listed as down | The directory now lists the prober as down |
| `TestPowerLossJustAfterAStartBesideADeadNode`, also with `195fd36` | It waits for service before its 2 s, so on a loaded machine the ordinary delay can pass too | The new test beside it |
| `TestCopiedDataDirectoriesReopenOnDisksWithoutAFreeByte`, in 7 of 8 runs, and 3 of 4 with `195fd36` | A store of 45 MiB reopens without ballast, probably by removing obsolete files | The new test beside it. Without its check of the blocks, a node failed to reopen in 2 of 3 runs |

The three new tests of witnesses wait for the renewal in the saved record. With a sleep in its place, each removal made the rebooted voter wait for the dead one for 60 s.

## Versions and forks

Each bug was planted in a copy of the tree, and 12 seeds ran its scenario with `-faults '^crash$'`. Without a bug, 16 seeds passed, with 15 forks among them. `scripts/check-planted-bugs` repeats four such bugs.

| Planted bug | Seeds of 12 that fail |
| --- | --- |
| No version jump | 12 |
| The jump depends only on the number of elections | 12 |
| Terms count elections, and have no random bits | 6. The lost history must have an election |
| Appends are not compared with committed entries | 10 |
| A member ignores the notice of a fork | 12 |
