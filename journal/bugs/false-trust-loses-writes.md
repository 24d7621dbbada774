# A false `--trust-disk` loses writes (open)

**Found by** a review of the documented limits, and then shown on a cluster in virtual time.

**Symptom.** Nodes 1 and 2 acknowledge a write while node 3 is down. Both stop, node 2 starts with `--trust-disk` on a copy from before the write, and
node 3 starts too. The key is then absent, its versions are used again, and no recovery is listed.

**Cause.** The copy has the last stamp that node 3 knows, and the reboot has removed the boot marker.

**Why the loss has no fix.** Both disks are, byte for byte, what they would be if all three nodes had lost power at the moment of the copy. The flag exists to serve in that history,
so it serves in this one. Without it, the operator's only step is `declare-lost --force`, which loses the same writes.

| Attempt to reveal it | Outcome |
| --- | --- |
| Record each use as a recovery | Rejected without a build. No node can tell a true statement from a false one, so every reboot under the flag would list a loss that did not happen, and make running jobs repeat or fail |
| Jobs compare the histories in replies | Already works where the job has seen a lost write: `TestScanNoticesWritesThatAFalselyTrustedDiskHasLost` |
| The third node notices when it returns | [Built](replica-acknowledges-a-contradicting-leader.md) |

**Test.** `TestFalselyTrustedDiskLosesNoWrite` expects the failure.
