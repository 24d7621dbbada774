# Four transient read errors in a replica's lifetime stopped it

**Found by** a review, and confirmed by the test.

**Cause.** The count of read errors that no verification had confirmed was never reset.

**Fix.** It starts again with an error that comes a minute after the last verification.

**Test.** `TestOnlyFrequentUnconfirmedReadErrorsStopAReplica`. **Cost.** None.
