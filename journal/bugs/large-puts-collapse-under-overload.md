# Overloaded large puts ended with an unknown outcome

**Found by** an independent test of the client fixes. It was a regression, and was never released.

**Symptom.** With 600 concurrent puts of 1 MiB and a `Timeout` of 2 s, 232 were acknowledged and 717 ended with `ErrOutcomeUnknown`. Before, 553 and 0.

**Cause.** The wait for the window of large puts and the write shared one deadline. Each put got the window just before it, and released the window with its bytes in flight.

**Fix.** The timeout restarts once a put has the window.

**Test.** `TestLargePutThatWaitedForTheWindowHasTimeToFinish`.

**Cost.** Such a put can take twice `Timeout`, as in the last release.
