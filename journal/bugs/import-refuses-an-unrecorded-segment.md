# An import refused the records of a segment without a recorded start

[Job records](../decisions/job-record.md) have replaced this mechanism.

- **Found by:** an independent test of the shared record of segments. The feature level rose between two segments, and the second exited 2 for the first one's records.
- **Cause:** a missing record counted as proof that a segment had not started. None is written below level 1, with a mode flag or by an earlier release. None was written for a resumed checkpoint of an earlier release.
- **Fix:** before it refuses, a segment compares the other one with the export, and accepts it if keys and values are equal. A resumed checkpoint records its start.
- **Test:** `TestSegmentAcceptsAnotherThatFinishedWithoutARecordedStart`.
- **Cost:** each later segment reads such a segment on both sides, without `--max-rate`. It is still refused while that one is unfinished and unrecorded.
