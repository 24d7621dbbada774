# `cluster check` was incomplete in a healthy cluster

**Found by** an independent test of client histories.

**How it showed.** With 1,281 partitions on three nodes and `check-interval` at 1m, `cluster check` exited 3 with "too many checks are in progress".

**Cause.** A node kept each finished checksum for 30 s in a table of 1,024, so it refused more than 34 checks a second, background ones included.

**Fix.** A full table drops its oldest result. Only unfinished checks can fill it.

**Test.** `TestClusterCheckIsCompleteAfterManyRecentChecks`.

**Cost.** A leader that asks for a checksum after 1,024 later checks gets none, and its comparison is incomplete.
