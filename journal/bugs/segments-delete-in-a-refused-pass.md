# Segments deleted keys in a refused pass

[Job records](../decisions/job-record.md) have replaced this mechanism.

**Found by** an independent test of the jobs. With swapped clusters and one large surplus tag, seven of eight segments of `copy --delete` deleted 840 keys and
overwrote 1,732, and only the eighth exited 2. Run in turn, all eight exited 0 with 1,840 keys deleted under `--max-deletes 1000`. `import --delete` shares the code.

**Cause.** A segment multiplied its own count by `N`, and counted the others only if that exceeded the limit.

**Fix.** Every segment counts the whole order before it writes, so all reach the decision of a single process. A copy's monitors ignore the
partitions that only this count reads, so that its checkpoint and its checks still cover one segment.

**Test.** `TestEverySegmentRefusesAPassAboveTheDeletionLimit`, for `copy` and `import`.

**Cost.** `N` segments read the keys of both sides `N` times, and each needs every partition at its start. A segment of `import --delete` reads the whole export once.

## Segments in turn

**Cause.** A segment did not see what earlier ones had deleted. If more keys became extra between two segments, each stayed within the limit, but their sum did not: 180 keys under a limit of 100.

**Fix.** The destination's controller keeps a record for each segmented pass in the system partition. A segment reserves its count there before its first write, and more before any further deletion.
The controller refuses a reservation with which the sum exceeds the limit. The destination's locks could not hold this: an import has none.

No flag identifies a pass, so one ends when every segment has finished, or after `--max-checkpoint-age`. Ending it when a segment runs again would give a new budget to each retry of the whole job.
[Extra runs](extra-segment-run-shifts-the-pass.md) need a further rule.
A recovery of the system partition can lose the record, and a cluster below feature level 1 keeps none: see [an unknown count](segments-delete-with-an-unknown-count.md).

**Tests.** The three `TestSegmentsInTurnShare…`, for `copy` and `import`, and `TestReservedDeletionsLastUntilThePassEndsOrExpires`.

**Cost.** Each segment needs a system quorum, for two commits, and [more as it deletes](killed-segment-deletions-are-forgotten.md).
An abandoned pass counts against the next one until it expires, and a higher `--max-deletes` overrides that.
