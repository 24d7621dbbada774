# Over a slow link, a following copy lagged twice as much as in 0.4.0

- **Found by:** a tester, with 512 partitions and a round trip of 100 ms. The guide's wait for a lag under 2 s never ended.
- **Cause:** each page [first stores the source's history](copy-undoes-writes-that-its-source-lost.md), and those commits ran one at a time for the whole destination. So each of 64 workers needed up to three round trips for a page, in place of one.
- **Fix:** only the commits of one partition wait for each other. A round has 64 to 256 workers, by the round trip to the destination. The history still precedes every write.
- **Rejected:** more workers alone, because one commit reaches only 64 partitions in a round trip. One commit for all partitions of a page, because the pages of clusters with different bounds then wait in a chain.
- **Test:** `TestFollowingCopyAppliesChangesOf256PartitionsInFourRoundTrips`, whose lag into 3 partitions fell from 2.0 s to 0.8 s on virtual time.
- **Cost:** a copy that is far behind holds up to 256 pages of 1 MiB for a distant destination, in place of 64. The pause of a cut-over stays longer than in 0.4.0, because of its [further checks](segmented-copy-misses-lost-writes.md).

One run each of the tester's case, with 3,000 writes/s, on 4 CPUs of a busy machine:

| Build | Lag in 20 samples | Samples under 2 s | Cut-over |
| --- | --- | --- | --- |
| 0.4.0 | 1.2 to 2.7 s | 11 | 5.5 s |
| Before the fix | 2.9 to 8.1 s | 0 | 8.4 s |
| After the fix | 1.0 to 2.3 s | 14 | 7.0 s |

`BenchmarkCopyOverDelay` gave these first passes in alternating runs, without a writer in the source. Without a delay, the machine's load dominates.

| Records, round trip | Before, records/s | After |
| --- | --- | --- |
| 2,000, none | 17,946; 17,448 | 11,918; 15,756 |
| 2,000, 80 ms | 337; 335 | 336; 336 |
| 500,000, none | 184,297; 171,864 | 235,669 |
| 500,000, 80 ms | 59,748; 62,468 | 65,767 |
