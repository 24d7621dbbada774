# A head from before a split was skipped, or needed a finished partition

- **Found by:** a reading of the rollback check, and then shown by the tests below.
- **Cause:** `ListHeadsToVerify` searched backwards only up to a newer head of the left side, so it could skip the one head that covered the right side.
  A scan in order also verified that head only at the left side, and failed if that was unavailable although it had finished it.
- **Fix:** the first head of a partition searches all earlier heads. The scan asks the right side first, and the left only if the right lacks the head.
- **Tests:** `TestHeadFromBeforeASplitIsVerifiedBehindNewerHeadsOfTheLeftSide`, `TestScanInOrderDoesNotWaitForTheFinishedLeftSideOfASplit`.
- **Cost:** one pass over the heads for each new partition. A head that followed the split still needs the left side.
