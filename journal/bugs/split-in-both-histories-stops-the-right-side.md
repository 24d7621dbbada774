# After a false `--trust-disk`, a split in both histories can make the right side unavailable (open)

**Found by** an independent test of restored disks, with real processes.

**Symptom.** The partition split in the lost history, and again after the restore. When the third node returns, puts and scans of the right side exit 3, and `partition recover` says "needs no recovery".
Stopping that node, `node declare-lost --force` and a restart kept all later writes in 5 of 5 runs.

**Cause**, not traced. The returning node keeps its own right side, as in [the under-replicated case](split-in-both-histories.md), and that replica has no quorum.
Both right sides have the same epoch. In virtual time, only some new clients see the outage, and a client that already has the other route does not.

**Fix.** Not tried.

**Test.** `TestSplitInBothHistoriesStaysAvailableAfterAFalselyTrustedDisk` expects the failure for a client whose endpoint is the returning node, and checks that remedy.
