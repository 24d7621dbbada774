# A follower that was cut off erased late

**Found by** an independent test of erasure: with `purge-after 105s` and a cut of 60 s, deleted values stayed on one node for 127 s.

**Cause:** a deletion was dated by the window in which the node applied it, except just after a start.

**Fix:** each commit carries the oldest time at which a leader accepted one of its writes, and the active window's start moves back to it.
A snapshot, or the removal of a replica that has missed entries, counts from that replica's last write.

**Tests:** `TestFollowerThatWasCutOffErasesWithinPurgeAfter`, `TestLateDeletionsKeepTheirAge`, `TestLeaderWhoseClockIsBehindCausesFewWindows`.

**Cost:** a leader whose clock is hours behind makes all its writes look late. A window therefore lasts at least 1/12 of `purge-after`,
which limits the rewrites to four times as many.
