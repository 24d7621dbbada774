# Seeded tests of the jobs

The [simulation](simulating-a-copy.md) has one copy without segments or holds, and faults only in its destination. Testers then found about twenty bugs of copies, imports and audits,
each of which combined two features. `test/jobmodel` combines them at random.

## Design

Both tests put a decoder of frames between a job and its clusters, so a fault can select one request by its method and partition.

- **Guards.** Each of 28 cases prepares a command that a guard must stop. One run lists its requests. Each of those, with its retries, then goes unanswered, once for less than the client's timeout and once for more.
  The command must exit as without the fault, or with 3, and leave the records, holds and locks of both clusters unchanged.
- **Copies and imports.** An operator runs one job and follows the advice of each exit. A seed enables about half of the faults, so that those repeat and combine.
  Requests are reset, withheld and delivered late, or lose their answer. Processes are killed, paused and taken over. Clusters have outages, splits, clock steps, restores and recoveries.

No job can notice a loss after its last check. So a loss counts only if a process that later asks to finish has started, written or seen the cut-over after it. Otherwise a new job repairs it; that was 3 of 300 seeds.

A seed fixes the setup and the kinds of fault, but not the order of goroutines. So a failure prints its history, and each find has a directed test.

## What they find in release 0.4.0

The package compiles unchanged there. The guards used their one fixed seed. I assigned the failures of random seeds by their symptom and faults, and read the histories of the outdated values.

| Test | Bug | Seeds |
| --- | --- | --- |
| Guards | A reversed copy passes its guard, and an audit passes, if one request is unanswered for 3 s | The fixed one |
| Guards | A resume removes a hold that its source has lost. A resume from an old checkpoint misses a lost write. A fail-back accepts a writable cluster. The last segment misses removed holds | The fixed one; these need no unanswered request |
| Copies | Holds are missing after their removal in the destination, or after a loss there | 22 of 200 |
| Copies | A pass exits 1 at a deleted key under a carried hold | 8 of 200 |
| Copies | Segments exit 0 with other records than the source, after a loss in either cluster | 5 of 200 |
| Copies | A late request leaves an outdated value after a released hold | 2 of 200 |
| Copies | Only a part of a divided tag enforces its hold | 2 of 200 |
| Copies | A segmented cut-over never finishes, although the source is unchanged | 2 of 200 |
| Copies | A takeover is refused after one that ended early | 2 of 100 in an earlier version of the test, and 0 of 200 |
| Imports | Segments exit 0 without their records, after a loss in the destination | 14 of 100 in that earlier version |

So the 14 fixed seeds of each job are only a sample: after a change of a job, run a few hundred fresh ones.

## What they found after the fixes

About 470 seeds of each job found two needless failures of an import, and no wrong exit code 0:
[deletions that count twice](../bugs/import-counts-restored-deletions-twice.md), and [a failed save](../bugs/superseded-process-fails-its-successor.md).
After those fixes, 450 seeds of each job and two further seeds of every guard passed.

## What failed

- Dropping every frame of a connection except its pings made each command wait forever. The client takes an unanswered barrier for a request in transit, and no node answers pings but not barriers.
- The guards need about 1,700 runs, whose idle clusters took 80 s of CPU time with a timeout of 7 s. The test uses 4 s in place of the default of 30 s, so it can miss a fallback after a longer timeout of one step.
- Withholding random writes did not reach the late request behind a hold in 100 seeds. A release of a hold now withholds the next write half of the time.

## Not covered

Roles and TLS, feature level 2, `--lock-only`, imports of selected keys or from a pipe, and a late request of an import that has no successor.
