# Simulating a copy and an upgrade

## Problem

The destination's lock is checked by tests that its author wrote, against faults that are scripted. An independent check should use only what clients see.

## Options

| Option | Outcome |
| --- | --- |
| Lock one tag's interval during the random faults | The loader's runs span that interval and are refused, and a restore of every disk would void the run's history and invariants |
| Drive the lock's API from a model | It would miss the job's own decisions: what it repeats after a restore, and when it reports success |
| **The real `job.Copy`, from the run's cluster to a second one** | Chosen. It costs about 4 CPU-seconds, and replays exactly although its checkpoint is a real file |

`simnet.Block` could not delay the copy's requests, since every other fault's `Heal` ends it. A wrapper of the client's network holds them instead, and
delivers them even after the process has ended. Half of the second processes get a copy of the checkpoint, so only the destination can stop the first.

## Planted bugs

Failed seeds of 8, each with two runs of the scenario.

| Bug | Random faults only | With the aimed steps |
| --- | --- | --- |
| A split drops the locks; a restart does; a snapshot does | 8; 8; 8 | |
| A write leaves a finished lock unmodified | 8 | |
| A write with a generation is accepted under any lock, a finished one included | 5 | |
| The copy does not repeat the intervals that a restore has lost | 4 | |
| A write of an earlier generation is accepted while the lock is held | 0 | 8 |
| A lock change ignores the expected lock | 0 | 8 |
| The controller activates the feature level in one commit | 0 | 2 |
| The copy ignores a lost history head | 0 | |

Random faults missed the late write because the source soon overwrote the key again, and missed the late lock change because a delay rarely began at that
request. Two steps before the cut-over now do exactly that. The rollback likewise has to follow the last upgrade at once.

The lost head is not caught. It matters when a version counter rises again after a restore. Here only the copy writes to the destination, so the probable
reason is that the counter, or the restored lock, shows the restore first.

## Found

A process that was taken over between taking the lock and checking that the destination is empty saw its successor's records, and exited 2 instead of 3.
That is fixed. A checkpoint that is copied within that window is refused until `--overwrite`, which is safe, and the scenario accepts it.
