# A power loss just after a start waited for a dead node

- **Found by:** an independent test of restarts. A node started beside one that had been dead for 20 s, and lost power 2 s later. 6 of 12 partitions waited.
- **Cause:** the delay before an exclusion began again with each process.
- **Fix:** a peer that the process has never heard is excluded after 0.5 s, or at once if the directory lists it as down. See [the design](../decisions/exclusion-witnesses.md).
- **Test:** `TestPeerThatWasDownBeforeAStartIsExcludedEarly`, `TestPeerThatTheDirectoryListsAsDownIsExcludedAtTheStart`.
