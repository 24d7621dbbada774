# Each recovery repeated two fixed waits

**Found by** the simulation: seeds 8800008, 9720091 and 10200958 on earlier commits.

**Symptom.** Over 100 recoveries in turn, at 0.64 s or more each, used up the 90 s in which the cluster must become healthy.

**Cause.** Each command waited 0.5 s for an answer from the addresses of the destroyed nodes, if those drop packets. The survivor also checked only every 100 ms whether it had stored the loss time.

**Fix.** The command reports the addresses that were silent for the full 0.5 s to its endpoint, which keeps them in memory for 5 s. The next commands still probe them, but for 0.1 s.
Such a probe does not extend the 5 s. An endpoint of an earlier release keeps nothing, so every probe has the full timeout. The survivor checks every 10 ms.

**Rejected.** Without any probe after a final loss, the command would no longer refuse beside a lost node that runs. A cache in the admin client would help only the simulation, since each real command is a new process.

**Tests.** `TestNextRecoveryDoesNotRepeatTheFullWaitForSilentNodes`. `TestLaterRecoveryRepeatsTheFullWaitForSilentNodes` and `TestNextRecoveryIsRefusedIfASilentNodeHasStarted` guard the check.
With real processes and 20 partitions, a command fell from 0.64 s to 0.17 s. Seed 8800008 with `-schedule 1` has 116 recoveries. Each fell from 0.88 s to 0.43 s, and the time until the cluster was healthy from 118 s to 69 s.

**Cost.** A lost or unlisted node that starts between two commands, and needs over 0.1 s to answer, is noticed up to 6 s later. The recoveries in that time are as if it had started after them.
The time still grows with the number of partitions, so the limit of the simulation can still be reached with about 160 of them and its slowest network.
