# One node's clock dated and expired every cut

- **Found by:** testers who gave single processes another wall clock.
- **How it showed:** a slow controller made `--at` restore a later mistake. After a fast one was corrected, a continuous backup returned to an old cut.
  A controller that was two hours ahead ended every cut and maintenance. The status showed nothing. A follower that was 0.9 s slow stored writes from after a state's time.
- **Cause:** the controller used `time.Now`. The client took a median, but only if the first node differed from it by over 1 s.
- **Fix:** `clusterclock.Measure` is the one median, of five nodes. The controller measures every 2 s, and its acknowledgements carry the time to every node.
  So a new controller starts with a time, which also breaks the tie beside one other node, and each node knows its own skew. One that has just started asks the others for that time.
  A step of the median shifts the expiry of named cuts, and deletes the shared ones. A round without a cut widens its two times by the round trip.
  A failed check gets the cluster's time too. Quarantined data that a fast clock has dated is erased once a process has listed it for `purge-after`.
- **Rejected:** the median of the replies to a pause. Those are only the leaders, which can be one node, and a maintenance has no pause.
  Shifting the time of a shared cut would let a follower read an old cut as a new one.
- **Tests:** `TestMeasure`, `TestFailedCheckHasTheClustersTime`, `TestItemWithAFutureTimeIsErasedAfterPurgeAfter`, `TestRestartedControllerInheritsTheTimeInATie`, and those of `internal/server/clock_skew_test.go`.
- **Cost:** five small calls every 2 s at any size, and 10 bytes in each acknowledgement. An export's measurement makes up to five calls instead of one.
  Nothing waits for a silent node while a majority of the five agrees within 50 ms. Otherwise a measurement takes 250 ms, or 2 s for a client that reaches only a minority.
- **Left:** if only two nodes run and both have just started, nothing shows which clock is right, and the controller believes its own.
