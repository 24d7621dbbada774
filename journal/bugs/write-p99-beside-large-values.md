# Write p99 misses 10 ms beside values of 1 MiB (open)

**Found by** the benchmark, and then shown in virtual time.

**Symptom.** With a log that writes 64 MiB/s, 500 small puts a second have a p99 of 2 ms. Beside four puts of 1 MiB a second, it is 14 ms.

**Cause.** A node has one log, so a small entry is durable only after the large one before it. Slow links are no cause: with 500 Mbit/s and an unlimited disk, the p99 was 1 ms, since [values are sent first](../decisions/large-values.md).

**Why it is not fixed.** That needs values in files of their own, which is a new log format. It was not tried.

**Test.** `TestWriteP99IsUnderTenMillisecondsBesideValuesOfOneMiB` expects the failure. Misses that come from a lack of processor time, as beside unpaced scans, have no test: computing takes no virtual time.
