# An increment exited 0 and could not be restored

- **Found by:** an independent test of the backup commands, in three ways: the chain's full export expired during the increment; the increment was moved off a full disk and resumed; the base's path was not UTF-8.
- **Cause:** the chain was checked only at the start, and through `--base`, whereas a reader follows the stored link. That link was the one of the first run, and JSON had replaced its invalid bytes.
- **Fix:** the process that finishes stores its own link. `BaseLink.OpenBase` follows the link in its stored form with the readers' search, and compares the sizes of the files.
  It runs at the start and just before the manifest. A continuous backup cannot replace its link, so it checks the stored one at each start.
  The last check ignores the marker of a prune, which withdraws it on seeing the increment.
- **Test:** `TestIncrementFailsIfItsChainIsDamagedWhileItRuns`, `TestMovedIncrementLinksToTheBaseOfItsLastRun`, `TestMovedContinuousBackupRefusesALinkThatLeadsNowhere`, `TestIncrementRefusesABaseThatItsManifestCannotName`.
- **Cost:** two more reads of each manifest and listing of the chain. A base that is deleted after the last check is still found only by `verify` or `backup list`.
