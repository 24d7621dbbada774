# After an upgrade of its destination, a following copy failed at a change of a hold

- **Found by:** a tester, who upgraded the destination under a following copy of each release, and then removed or renewed a hold in the source.
- **Cause:** a node judged the removal of a hold by its method, and not by the caller's role, so it refused 0.4.0 even without TLS and at level 2. A new copy read the feature level only at its start.
- **Fix:** a node requires the `admin` role for such a write whichever method carries it, and logs it as an administrative request. Below level 3 the `write` role may remove carried holds under the lock, as on a leader of 0.4.0.
  Before a copy reports a held key, it asks the nodes for the level. If that has risen, it takes a new generation of its lock, which can suspend holds.
- **Test:** `TestCopyOfTheReleaseRemovesAHoldAtLevel2OrWithTheAdminRole`, `TestFollowingCopyRenewsAHoldAfterTheFeatureLevelHasRisen`.
- **Cost:** the `write` role loses its way to [remove carried holds](copy-drops-legal-holds.md) only at level 3. A copy of 0.4.0 with the `admin` role still renews a hold by removing it first.
