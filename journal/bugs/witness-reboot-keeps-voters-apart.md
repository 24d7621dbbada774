# The reboot of a witness keeps two running voters apart (open)

**Found by** the simulation, and then shown by a directed test in virtual time.

**Symptom.** Among four nodes, a voter is cut off for 10 s. It returns as a second voter dies and the fourth node reboots. The partition refuses requests, although neither of its two live machines has rebooted.
Without the reboot, it serves after 0.3 s.

**Cause.** The remaining voter has excluded the returned one, and only a witness can store the end of that. A rebooted witness may be a clone, whose original could still prove the exclusion to an old disk of the voter.

**Why it is not fixed.** Counting that witness trades the wait for a loss of writes, which the search finds as the defect `clonedWitnessCounts`. The two voters receive the same messages from a rebooted witness and from its clone, so no rule serves in only the first case. Starting no exclusion in small clusters makes every reboot beside a dead node wait, which is more common.
[The earlier options](../decisions/exclusion-witnesses.md#what-still-waits) have the same cost, and no further one was built. `--trust-disk` ends the wait.

**Test.** `TestTwoRunningReplicasServeAfterAWitnessReboots` expects the failure.
