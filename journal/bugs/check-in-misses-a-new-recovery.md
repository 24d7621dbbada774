# A resumed pair served after checking in with the survivor of a recovery

**Found by** `TestSuspendedQuorumServesNothingAfterARecovery`, in a run on two cores. With six copies on each pair of cores, it failed 4 of 60 times.

**Symptom.** The survivor was paused about 10 ms after the recovery. When all three nodes had resumed, the replaced two served two or three requests.

**Cause.** A check-in returns the recovered routes of the node's directory. The reporter copies local routes there only between its pauses, so the answer could lack a recovery that had been confirmed.

**Fix.** A recovery adds its routes to the directory before it responds.

**Tests.** That test, and `TestRecoveredRouteIsInTheDirectoryBeforeTheResponse`.
