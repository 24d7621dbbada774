# A split during a watermark query failed a job

**Found by** `TestFortyExportsStayExactThroughSplitsAndMoves`, in CI, after 16 passing runs.

**Symptom.** An export exited 3 with "the watermark for position a1fb… has the interval [8000…, a1fb…)".

**Cause.** A node selects the replica of the position before its read barrier, and takes the watermark after it. A split in between makes it answer for the
left side. The client noticed that, but outside its retry loop.

**Fix.** Such an answer is a failed attempt, which the client repeats. That also holds with nodes of the previous release.

**Test.** `TestWatermarkQueryIsRepeatedAfterASplitDuringIt`. **Cost.** None.
