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
