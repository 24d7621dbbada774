# After a false `--trust-disk`, the recovery of a lost split can prefer a history without a later write (open)

**Found by** an independent test of restored disks, with real processes.

**Symptom.** The lost writes include a split, and nothing is written after the restore. The returning node has the later last write, but `partition recover` continues only the right side from it.
The left side continues from the restored disk: 99 of 200 acknowledged values reverted. Both recoveries are recorded.
`import --overwrite` of the returning node's quarantined file restored all 200 values in 2 of 2 runs.

**Cause**, from the code, not traced. The returning node's left replica is contradicted, so `queryMembers` omits it, and `isSupersededByOutdatedLog` never compares the times of the last writes.

**Fix.** Not tried.

**Test.** `TestRecoveryAfterALostSplitWithoutALaterWriteKeepsTheLostWrites` expects the failure.
