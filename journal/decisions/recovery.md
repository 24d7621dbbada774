# Recovery from a survivor that is behind

> **Superseded** by [recovery-planner](recovery-planner.md) and [recovery-protocol](recovery-protocol.md). `cluster recover` replaces `partition recover`.

## Problem

`partition recover` had been tested only with a survivor that knew the newest descriptor. In a variant of the simulation, one node
is cut off for up to 6 s of splits and moves, and then two are destroyed. In 10 of 300 runs, a partition could never be recovered.

| The survivor had missed | What happened |
| --- | --- |
| A move | Its own descriptor still had a majority that was not lost, so it refused |
| A split, whose right side kept a majority | It refused, because its span included that side |
| A split, and the left side then sent it a snapshot or moved away | It had deleted its records of the right side, whose other two replicas were lost |

Reading the code showed three more faults. A survivor that had missed a split took over the whole old span, even if the right side had a
survivor of its own with newer data. The command then reported only the left side's interval as possibly incomplete. And it applied a split
that was not committed, whose right side no route names.

## Options

| Option | Outcome |
| --- | --- |
| Recover the old span as one partition | The earlier behaviour. It cannot skip a part that is still served |
| Apply the missed splits locally, and then recover each side | A fabricated right side has the real one's log position and stale records. If the real one has a majority, the two diverge |
| **Divide the span by the newest routes, and recover the parts in one storage change** | Chosen. The command passes the routes from its survey of all nodes. A part with another survivor is left to that one, so all of its voters must answer or be lost |

The log is applied only up to a split that is not known to be committed. A write after it can have been acknowledged only in the last round trip.

The third row is the subject of [the missed split](../bugs/missed-split-deletes-the-last-copy.md).
