# `partition move` with too low a role timed out

- **Found by:** an independent test of the security guide.
- **Cause:** the probe of the target needs the `admin` role, and its refusal counted as silence, which is retried.
- **Fix:** that refusal counts as an answer, so the leader refuses the move and names the role.
- **Test:** `TestPartitionMoveNamesTheMissingRole`.
- **Cost:** none.
