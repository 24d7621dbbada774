# An empty list of histories hid a restore

- **Found by:** an independent test of the clients. Both HTTP examples started during an outage, resumed after a restore of every disk, and exited 0 with 1,000 of 1,512 records.
- **Cause:** `/v1/histories` listed nothing if no partition answered, as for a range of one partition. Neither the examples nor the Python client asked again.
- **Fix:** the response has `is_partial`, and lists one partition too. The examples, which scan in order, repeat the request before their first page.
  The Python client must read other segments meanwhile, so it asks in the background for each segment, and its checkpoint stores the first complete answer.
- **Tests:** `TestHistoryListIsPartialDuringAnOutageAndHasOnlyEarlierRecoveries`, `TestExamplesResumeAfterAKill`, `test_scan_reports_a_restore_of_partitions_that_answered_late`.
- **Cost:** an example writes nothing while a partition is unavailable at its start. A Python scan of one partition sends one more request.
