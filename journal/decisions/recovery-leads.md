# Leads from reviews of recovery that needed no fix, or have none

| Lead | Result |
| --- | --- |
| A cut-off pair of four nodes keeps its lease after the other side has added nodes | Reproduced. [No fix is possible](../bugs/replaced-pair-keeps-serving.md#still-open) while half of a cluster must serve |
| The restored former voters of a partition that has wholly moved serve old values if they start first | Reproduced with three of six nodes, while the other three are down. They have the same disks and receive the same messages as after a reboot with no move, and must then serve. Superseded: [they now wait](../bugs/restored-former-voters-serve.md) |
| A disk that was copied after a clean stop lets a restored minority count closed ports | By reading, true. The copy equals the disk after that stop, so this is the [open case](../bugs/replaced-pair-keeps-serving.md#still-open) of a clean stop |
| The record of a clean stop reused the field number of a flag with the opposite meaning | No release wrote that flag. The number is now reserved |
| Two voters recover at the same epoch after an automatic recovery | Obsolete: [that recovery was removed](../bugs/forced-loss-undoes-a-split.md) |
| A node keeps only 1,024 vacated spans | Not run. That is the store's bound, and an evicted span costs only a wait for every voter |

## Simulation seed 8800008

One build was not healthy 90 s after the loss of two of three nodes. The replay shows no fault of the product:

- The simulated operator ran 108 recoveries in turn, and all succeeded. Each took about 0.8 s, of which 0.5 s is the check that the lost nodes do not answer.
- The controller asked for one repair 11 ms before that partition had a leader, and so waited its 2 s before the next attempt. The limit ended in that wait.
- When the replay was continued, the cluster was healthy about 1 s later, every key was correct, and the replicas were equal.

The limit is unchanged. It includes the operator's commands, which [now wait less](../bugs/each-recovery-repeats-fixed-waits.md).
