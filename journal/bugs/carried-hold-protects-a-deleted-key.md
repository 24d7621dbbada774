# A carried hold keeps a key that the source has deleted, and fails every later `copy --delete`

- **Found by:** a tester, as the first step of [another bug](copy-misses-holds-removed-in-its-destination.md).
- **Cause:** the source deletes a key, and then holds its prefix. A pass without `--delete` carries the hold, which then covers the outdated record.
  The next pass with `--delete` finds the same generation on both sides, so it does not suspend the hold, and exits 1.
- **Fix:** none. It is a [known issue](../../docs/known-issues.md#jobs-and-backups), and loses nothing. Remove the hold in the destination, and repeat the command.
- **Failed attempt:** a pass without deletions carried the complement of the source's generation, so that the first pass with deletions renewed the hold.
  That pass suspended the whole hold, and could not tell an outdated record from one that was created under the hold. A tester's `copy --delete --overwrite`
  deleted one such key, overwrote another, and exited 0 without a notice. The change was reverted before any release.
- **Rejected:** suspending any carried hold that refuses a key, for the same reason. A fix must admit only the deletion of records that are older than the carried hold.
- **Tests:** `TestCopyDeletesAKeyThatAPassWithoutDeletionsHasPutUnderAHold` expects the failure, and checks the remedy.
  `TestCopyKeepsTheKeysThatWereCreatedUnderAnUnchangedCarriedHold` fails with the attempt.
