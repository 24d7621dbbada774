# Small writes waited behind large puts

**Found by** a test of fairness on two saturated cores. One client's 300 puts of 1 MiB raised the median of another's small writes to 7.9 times that beside 4 such puts. The limit is 5.

**Causes.** Both are in the write throttle, which only the larger load reached.

- It admitted entries in order, so a small write waited until the rate had paid for every large one before it.
- On a small node, six large values take the memtables from no limit to a rate of 0. All writes then stopped until the flush ended.

**Fix.** Writes of up to 128 KiB overtake larger ones for up to half of the rate, and are charged to it. Their rate ignores up to two memtables of large values, which fit below the point at which commits stall.

**Result.** The ratio is 2.3, and the large puts keep their rate. The first part alone lowered the median only from 687 to 297 ms, against 57 ms beside 4 puts.
A small write still waits for the entries that are already in its partition's log: in one pair of runs on a busy host, its p99 fell only from 1.2 to 0.8 s.

**Tests.** `TestSmallWritesOvertakeThrottledLargeWrites`, `TestOnlyLargeValuesLeaveSmallWritesARateDuringASlowFlush`, and, against the opposite starvation, `TestSmallWritesLeaveLargeWritesAShareOfTheRate`.

**Cost.** Small writes can fill up to two more memtables during a slow flush.
