# Calls with short deadlines never left a silent node

**Found by** an independent test under network faults.

**Symptom.** With a deadline of 0.8 s, every page failed for 17 to 60 s after the leader was paused or cut off.

**Cause.** A node counted as silent only if one call outlasted the hedge delay of 1 s.

**Fix.** It also counts as silent once callers have been abandoning their attempts for that long, without any success. Calls now resume within 3 s.

**Test.** `TestPagesWithShortDeadlinesLeaveASilentLeader`. **Cost.** None.
