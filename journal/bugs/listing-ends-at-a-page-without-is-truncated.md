# A listing ended at a page with a token and no `IsTruncated`

- **Found by:** an independent test of [minimal listings](minimal-listing-is-refused.md). The files of later pages were missing.
- **Cause:** a missing `IsTruncated` counted as false.
- **Fix:** without that field, a continuation token means that more pages follow.
- **Test:** `TestListingContinuesAfterATokenWithoutIsTruncated`.
- **Cost:** none.
