# A listing without `Name` and `IsTruncated` was refused

- **Found by:** the reproduction of the missing `TMPDIR`, whose server sends neither. `export` exited 3, although `195fd36` works with that server.
- **Cause:** the [check for a response without a root element](empty-listing-makes-prune-delete-a-base.md) used those two fields, because the SDK does not report the root.
- **Fix:** such a response is accepted if its body has `ListBucketResult`.
- **Test:** `TestListingNeedsNeitherNameNorIsTruncated`. `TestIncompleteListingIsRetried` has two more responses.
- **Cost:** a copy of each page of a listing while it is read.
