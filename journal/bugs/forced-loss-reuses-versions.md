# A forced loss stayed unrecorded, and versions were used twice

**Found by** an independent test of recovery on real processes. The second and third case came from reading.

| Case | Cause | Fix | Test |
| --- | --- | --- | --- |
| A partition under repair served before it recorded a loss, and a false `If-Match` overwrote a newer write | A learner that had sent no stamp passed for the first release, which skipped both the record and the wait for it | That exception ended with the support for mixing in the first release | `TestForcedLossIsRecordedBeforeAWriteWhileALearnerIsSilent` |
| The loss was never recorded | Only a tick proposes the record, and not while a step of a move is in flight. A move could remove the lost member first | A move takes no step while a member's loss is unrecorded | `TestMoveRemovesNoMemberBeforeItsForcedLossIsRecorded` |
| `partition recover` used the versions of lost writes again | The survivor had missed a forced loss, which had skipped as many versions as the recovery did | It skips one gap more for each loss that the newest route shows it can have missed | `TestRecoverySkipsTheVersionsAfterAForcedLossThatTheSurvivorMissed` |

**Cost.** A move waits for one more tick and one more entry after a forced loss.
