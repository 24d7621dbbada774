# The remedy for one refused segment dropped the holds of the others

- **Found by:** a tester, who ran `hold remove` in the destination as the error advised. The cut-over exited 0 without 11 of 20 holds.
- **Cause:** a copy compared the holds again only if the source's had changed, and nothing looked at a finished segment.
- **Fix:** each check summarizes both clusters, and a pass checks again at its end. A finished lock has a digest of the segment's holds. If that differs,
  the last segment compares the holds, and names the segment if it lacks one. Without the digest, a hold that the source gained after a segment's pass would fail the job.
- **Test:** `TestCopyRestoresHoldsThatAreRemovedInTheDestinationWhileItRuns`, `TestLastSegmentOfACopyNamesASegmentThatHasLostItsHolds`.
- **Cost:** one more request to each partition of the destination for each check. The holds are listed once more after the copy has changed some.
