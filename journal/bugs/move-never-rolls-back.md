# A move whose snapshots always failed never ended

- **Found by:** an independent test with firewalls. The leader could not dial the target, whose own connections worked. The move outlasted 135 s, and blocked the partition's repair.
- **Cause:** an attempt counted as progress while it ran, and the next began 0.3 s after each failure.
- **Fix:** the time of failed attempts adds up, and 30 s of it roll the move back. One attempt adds at most 4 s, so that a long transfer survives a few interruptions and resumes. `partition move` then started it twice more, which kept the partition busy for 100 s; it no longer repeats a move that has outlasted `--timeout`.
- **Second path:** in an independent test of that fix, each attempt stalled for its timeout of a minute, and the move outlasted 330 s. One such attempt now rolls it back. That let a stalled snapshot of any follower roll back the move that replaced it, so only those of the added replica count (`TestStalledSnapshotOfAnotherFollowerDoesNotRollAMoveBack`).
- **Third path:** a review found that an `overloaded` answer counted as progress. A target whose four installations hung so kept a fifth move for ever. That answer now counts like any other failure.
- **Tests:** `TestMoveWhoseSnapshotsAlwaysFailIsRolledBack`, `TestMoveWhoseSnapshotStallsIsRolledBack` and `TestMoveWhoseTargetStaysOverloadedIsRolledBack`.
- **Cost:** a transfer that is interrupted eight times starts again, perhaps to another node. So does a move that waits 30 s behind four other snapshots at its target, as it can with `max-moves-per-node` above 4; `partition move` then fails.
