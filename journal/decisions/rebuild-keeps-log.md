# A rebuild keeps its log

## Problem

A damaged replica may take a snapshot from before its applied index, if its log continues from there. The log still had the durable index of the
replaced data, and so could discard entries that the new data lacked. Only the fence then prevented a wrong answer, and the partition waited for its third voter.

The simulation had found this, and was taught to forgive it: the checker dropped every acknowledgement at the start of a rebuild, and a unit test expected the wait.

## Options

| Option | Outcome |
| --- | --- |
| Reset the index when the new replica starts | Too late: the log is also reclaimed while the data is replaced |
| Reset it whenever a replica stops | Correct, but a replica that waits for a snapshot would pin the shared log, and have its entries rewritten again and again |
| **Reset it when a replacement begins** | Chosen. That is the step that checks the snapshot against the log, and every replacement takes it |

The checker now forgives nothing on an intact disk. After each reclaim it also compares the start of each log with the index that the store holds durably,
which needs no crash at the right moment.

With `-faults 'read errors|^crash$|partition|slow step|backlog'`, 5 of 400 seeds violate one of the two checks without the fix, and none with it.
