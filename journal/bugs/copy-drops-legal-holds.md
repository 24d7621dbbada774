# Copies and exports dropped legal holds without a notice

- **Found by:** reading, and then a tester, in three forms.
- **Cause:** the `write` role could remove carried holds through a copy. A copy renewed a hold by removing it before the pass, and an abandoned pass never added it again. Nodes served the jobs of 0.3.0, which know no holds.
- **Fix:** every removal needs `admin`, and a copy prints how many holds it has removed or kept. At feature level 3, a renewal keeps the hold, and suspends it for the holder of the lock alone, which needs `admin` too.
  At level 2 the hold stays, and refuses the copy. A partition with holds refuses the pages of 0.3.0's jobs.
- **Rejected:** making carried holds the destination's own at a cut-over misses a migration without `--follow`. A cancellation through the job's report misses a job of under 100 ms.
- **Test:** `TestCopyReleasesHoldsOnlyWithTheAdminRole`, `TestWriteRoleSuspendsNoHold`, `TestAbandonedCopyLeavesARenewedHoldEnforced`, `TestJobsThatWouldDropHoldsAreRefused`.
- **Cost:** a scheduled copy needs an `admin` certificate to release holds. Only its page size tells a job of 0.3.0 from a scan, so that release's scans with pages of exactly 1 MiB are refused too.
