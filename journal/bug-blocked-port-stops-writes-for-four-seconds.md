# A leader with a blocked port stops writes for up to 4 s (open)

**Found by** a fault run on separate machines, and measured again in virtual time.

**Symptom.** In 40 runs, writes resumed after 1.3 to 4.0 s, and in 13 after more than the 3 s that are promised for a silent loss.

**Cause.** The leader's own connections keep working, so no follower starts an election. It hands over only once its periodic probe has shown that peers cannot connect to it.

**Why it is not fixed.** A shorter timeout of that probe would take leaderships from nodes that are merely busy. A shorter period was tried: the slowest of 60 runs took 4.17 s with the period of 2 s, 3.06 s with 1 s, and 2.89 s with 0.7 s. That leaves no time for a real network and disk, and nearly triples the connections and probe bytes of every idle node, so it was not kept.

**Tests.** `TestWritesResumeWithinThreeSecondsOfABlockedPort` expects the failure. `TestWritesResumeWithinFiveSecondsOfABlockedPort` bounds it.
