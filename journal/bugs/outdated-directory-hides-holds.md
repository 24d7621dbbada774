# One node's outdated directory hid every hold

- **Found by:** an independent test. A node had a disk from before the upgrade to level 2, and reached clients but no peers. A third of the listings printed no hold, and a copy removed a carried one.
- **Cause:** any one node answers a directory lookup. A level below 2 in that answer stood for "no holds", "no cuts" and "use the local clock".
- **Fix:** those three fallbacks are gone. A client that reads a level below 2 asks every node. It proceeds if one knows level 2, gives the non-retryable error only if all have answered, and otherwise ends as unavailable.
- **Tests:** `TestDirectoryOfOneNodeDoesNotDecideTheFeatureLevel`, `TestClusterBelowLevel2GivesAnErrorInsteadOfAnEmptyResult`.
- **Cost:** none from level 2. Below it, listing holds or cuts fails, and so does every export.
- **Rejected:** only replacing the empty results by the error. One node would still have made valid calls fail as "invalid argument".
