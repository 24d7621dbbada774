# Tests that failed by chance

Each was found by repeating the tests under CPU contention. These were faults of the tests, except the last.
The [write stall](../bugs/write-stall-after-compaction.md), the [one-way connection](../bugs/one-way-raft-connection.md), the [blocked candidate](../bugs/blocked-node-campaigns.md),
the [overlapping inits](../bugs/concurrent-inits-livelock.md), the [cost of a move](../bugs/move-costs-more-on-slow-disks.md), the [revived job](../bugs/late-report-revives-a-finished-job.md),
the [unsorted listing](../bugs/absence-check-assumes-a-sorted-listing.md) and the [probed port](../bugs/forked-child-holds-a-probed-port.md) have their own files.

| Test | Cause | Change |
| --- | --- | --- |
| `TestCorruptUnusedEpochIsDropped`, 85 of 900 | A compaction that `Open` starts read the corrupt table late, and its error delayed the drop by a timer | The test waits for that compaction first: 0 of 800 |
| `TestEstimateSizeAndMedianFollowContents`, 17 of 225 | A slow load let a rewrite start, after which the estimate extrapolates | It runs on virtual time, as does `TestCorruptSpanYieldsCurrentRecordsAndNamesTheRest` |
| Several of `test/api` | A batch of 16 MiB held the memory of their shared gateway | The shared cluster refuses tests with such bodies |
| `TestSuspendedOriginalExitsAfterItsCopyHasTakenOver`, 14 of 96 | The status was healthy before a new controller had recorded the new address | The test waits for the address too |
| `TestBench/reused_store`, once | Another test took a port of the saved cluster between its two runs | Base ports have their own range |
| `TestConcurrentLargeValuesAreExactOrRefused`, once | With syncs of 0.4 s, a put reached the gateway's timeout of 5 s | The test retries that documented error too, and still requires exact values |
| `TestLossesOfBothReleasesHoldInAMixedCluster`, once | It waited for a status without problems, and the machine's syncs really took 100 ms | It ignores `disk_slow` and `overloaded`, which it does not inject |
| `TestConnectionsEndWhenTheirCertificateExpires`, once | Issuing a certificate of 10 s took 15 s at a load average of 700 | It lasts 30 s |
| `TestStatusAsksThroughAPeerIfOnlyItsCallerCannotReachANode`, once | Three partitions had no leader at the moment of its only stop check | It waits for a check that passes. `TestFirstStopCheckAsksThroughAPeer` requires that of the first check, on virtual time |
| `TestLastOfSequentialSegmentsCatchesUpAtTheWholeRate`, once | With syncs of 0.4 s, those of 32 catch-ups alone exceed its minute | It exports to a bucket in memory. `.ci/run` runs one package for each six processors |
| `TestLockedClusterRefusesWritesOfEveryInterfaceWithoutRetries`, 2 of 30 with syncs of 0.4 s | The refusal came after an attempt without a definite answer, so it was reported as `outcome_unknown` | The test repeats a write with that documented error at most twice, and still requires the refusal |
| `TestSlowExportHasNoMoreFilesThanAFastOne`, once | By the sizes of its two files, one export started at the second page, which the other had just cached | Each export has its own cluster |
| `TestPartitionWithoutQuorumLeavesGatewayMemoryForOthers`, once | The surviving replica refused one of 16 blocked puts as overloaded | The test accepts that refusal of a blocked put |
| `TestNodeDeclaredLostReturnsWithNewIdentity`, once | By reading, a peer took the last message of the stopped node after the command had begun to listen | The test lets the peers read it first |
| `TestDecodeReusesMemory` with `-race`, 5 of 100 | The race detector makes `sync.Pool` drop entries at random, and the test took the mean of five runs | It takes 200 runs, with the same limit of 100: 81 to 85 allocations, and 0 without the detector |
| `TestBackloggedClusterSlowsWritesAndKeepsItsLeader`, once, and in none of 180 repeats | It required no refusal, but its slowest write waits 1.5 to 1.8 s, by the order of Pebble's goroutines, and 2 s is the documented timeout | It still requires no refusal, and its flushes are slow only while the limit is above 450 KiB/s: the longest gap is under 0.6 s of 1 s in 80 runs. `TestBacklogOfFourMemtablesDelaysWritesAndRefusesNone` stalls the flushes for a fixed number of bytes, and so fails for a steeper or lower limit |
| `TestCachedIntervalsFollowFirstReadsUntilEviction`, 5 of 600 | The product's probe, a read with `RWF_NOWAIT`, can succeed for an evicted page | The probe asks `cachestat` first |
| `TestMoveWhoseTargetStaysOverloadedIsRolledBack`, 5 of 40 | The command's timeout equalled the move's | The command waits longer: 0 of 120 |
