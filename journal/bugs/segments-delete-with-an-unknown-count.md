# Segments deleted keys while their shared count was unknown

- **Found by:** a review of the [shared count](segments-delete-in-a-refused-pass.md). Below feature level 1, or across a recovery of the system partition, segments in turn each used the whole limit.
- **Cause:** a missing record counted as zero deletions.
- **Fix:** below level 1, a segment with `--delete` is refused before its first write. `195fd36` has no `import --delete`, and `copy` already needs the level.
  After a recovery, the controller stores the time, and grants no new or higher reservation until a lost pass would have expired. A run keeps the reservation that survived.
- **Rejected:** 1/`N` of the limit for each segment. A segment that reserved before the loss may have used all of it, and one that ran below level 1 has no record after the level rises.
- **Test:** `TestSegmentsOfAnImportShareTheDeletionLimitBelowLevel1`, `TestReservedDeletionsOutlastARecoveryOfTheSystemPartition`, `TestRunKeepsOnlyItsReservationAfterARecoveryOfTheSystemPartition`.
- **Cost:** for `--max-checkpoint-age` after such a recovery, a job that has keys to delete must run without `--segment`. A running segment stops if its source loses further keys.
