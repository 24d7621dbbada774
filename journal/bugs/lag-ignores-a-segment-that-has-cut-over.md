# The lag ignored a segment that had cut over

- **Found by:** an independent test of the changed code. One of two segments of `copy --follow` finished its cut-over, and `read-only off` came before the other did. `job list` then gave the other's small lag, while the destination lacked writes that were 20 s old.
- **Cause:** `computeLag` left out a finished segment, as if its source stayed read-only.
- **Fix:** a finished segment counts with its last lag plus the age of that report, as a stopped one does.
- **Test:** `TestLagOfAFinishedSegmentGrowsWhileAnotherFollows`.
- **Cost:** between the first and the last segment's end of a cut-over, the lag is an upper bound.
