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

## Measurements: recovery

[Measured commits](benchmark.md#measured-commits) gives the notation, and the default commit and hardware.

The targets are one [command](../../docs/recovery.md), and after a power failure no lost write and a pause of the healthy partitions under 5 s.

```sh
TMPDIR=/dev/shm go test ./test/benchmarks -run '^$' -bench Recovery -benchtime 1x -loaded-keys 200000
```

100 nodes in three zones have 200 partitions, each with a writer that puts up to 10 keys a second. Three runs of `db5684eb` on a guest with 32 AMD EPYC vCPUs had 37†, 2.5 and 0.6% stolen.

| | Every node is killed and rebooted; 5 of one zone never return | Two zones are lost |
| --- | --- | --- |
| `cluster recover`, s | 25.0; 21.1; 21.3 | 1.7; 0.6; 1.7 |
| Rebuilt intervals | 29 | 200 |
| Acknowledged writes lost | 0; 0; 0 | 2; 4; 9, which the remaining zone lacked |
| Longest pause of a healthy partition, s | 4.2; 0.9; 1.0 | |
| Longest pause of a rebuilt partition after the command, s | 1.5; 2.2; 2.5 | |
| From the command's end until every partition is repaired, s | 2.1; 2.2; 2.4 | |
