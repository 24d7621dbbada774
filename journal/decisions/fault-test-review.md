# A review of changed fault tests

## Problem

Six fault tests had become weaker before release `195fd36`, and several were changed again after it. Each change was read by a
model that had written none of them, with one question: was the old check wrong, or did the change hide a fault of the system?
The verdicts come from the diffs and the code. The failing seeds were not replayed.

## Loosened, and then corrected

| Commit | Change | What it hid | Correction |
| --- | --- | --- | --- |
| `290f051` | After two outages, 5 s more for each 50 partitions, even if no snapshot was sent. The promise was widened too | 30 small snapshots a second was the rate of polling: a send that found the four slots busy waited for the next tick | `c623c8e` starts the next snapshot when one ends. The check and the promise are 5 s again |
| `9e1a05c` | The liveness check could force a loss for two intact voters that had not rebooted, if any machine had | An exclusion that cannot end after the reboot of its witnesses | `0506005` accepts only `--trust-disk` there, and counts it. The wait remains, and is in the guarantees |

## Accepted

| Commit | Change | Why it is as strict |
| --- | --- | --- |
| `fc8ad58`, `3ac3e77` | No delay at `RewriteBeforeInstall` during a timed call | The delay was a backlog on every node, for which throttling is the documented behaviour. Every bound is unchanged. No check now bounds a write's time under that backlog |
| `9d34499` | The last write is repeated after "outcome unknown" | Only while a clock is wrong, as documented, and within the 30 s of the single attempt |
| `97c7798`, `7583312`, `6edc0c9` | `--force` needs an unconfirmed reboot of a voter of each waiting partition, and never follows `--trust-disk` | Before, any reboot permitted any wait |
| `a43f36d` | A rule of that check is removed | No seed reached it. "Restarts beside a dead node" requires that service with no operator |
| `ede7568` | A simulated pause lasts at most 9 s | Timers run on in it, so a longer one is a stalled disk. Stops and isolation now last up to 25 s, and real processes are paused in `test/control` and `test/promises` |
| `04db4a8` | The invariant of moves exempts a silent node | Otherwise it requires 30 s in place of 5 s. It takes the silence from the leader, so it cannot find a wrong judgement of silence |
| `11f0efb` | Load splits have no minimum size in the simulation | That keeps them as frequent as before |
| `68b35f7` | The search charges each new exclusion to its budget | The search did not end before |
| `76bb24a` | `--trust-disk` may also help a fenced voter | Only one that really excludes a running voter. The reboot may be of any machine, not only of a witness |
| `6fe1583` | The operator may force a loss after the restore of a copy's destination | Every voter has rebooted and a member never returns, which is a documented wait. The 90 s and the comparisons are unchanged |
| `c08f784` | A scenario first waits for the system partition's voters | That is its precondition, not its check |
| `d992cb2` | The invariant of moves ignores the proposal of another move | A move's fields do not change between its steps, so each of its own steps is still checked |
| `85050b2` | The seed draws `write-latency-target` in place of the share of idle cores | That setting now selects the mode |

## A second review

Another model read these later changes in the same way, and ran the checks that the table names. None needed a correction.

| Commit | Change | Verdict |
| --- | --- | --- |
| `4914c7f` | `TestSalvage` restarts the node before its last writes | As strict. That those writes are only in the log is its precondition, which "missing log" still asserts. No comparison changed, and 12 runs passed |
| `61c37d6` | `TestPartitionSplitsByLoad` repeats 50 keys with values, in place of sequential empty ones | Stricter. The old load now stands in two cases that must not split. Removing the overlap rule, the minimum size, the check for one hot key or the split itself each fails the test |
| `e5121bf` | The size of an emptied node leaves out the ballast | As strict. The ballast's files had a size of 0 before, so the 1 MiB bounds the same files. They are still searched for dead values |
| `21adaf3` | The link model requires a share of 0.8 under noise | Stricter. It has been 0.8 since `3c4ba34`, for 4 kinds of noise where there are now 11. A lasting delay went from 0.5 to 0.8, sudden noise from 0.5 to 0.7, and no bound was lowered. The least share is 0.84, and 10 repeats passed. Clustered noise [fails on other seeds](link-drains.md) |
| `a47c73e` | A joint configuration with a lost leaving voter is under-replicated | The old expectation was the fault. A new case requires that a healthy move is not reported |
| `0e4b021` | Two tests wait until a copied node's address is recorded | The same address is required in a healthy cluster, within the usual timeout. They no longer require it in the first healthy status, which no document promises |
| `ff8ff5b` | The test of 1,000 nodes renders the page again until it has a status | Every assertion is unchanged. A page that loads only sometimes would pass this test, but not those that render it once |

## A third review

A model that had written none of them read every changed or removed line of a test in `257cde2..2c3e590`, except in benchmarks and in commits that only rename or
wrap lines. The verdicts come from the diffs and the code, except where a run is named. One change needed a correction.

| Commit | Change | Verdict |
| --- | --- | --- |
| `47fb579` | `TestSalvage` repeats its setup until the last writes are only in the log | As strict. The condition was an assertion of "missing log", but about the setup and not about salvage. It must still hold within the timeout, and no comparison changed |
| `2244a34` | The simulated operator reads a wait with a new client | As strict. The rule that permits `--force` or `--trust-disk` is unchanged, and it now gets what the command line shows |
| `4388347` | The test of a restarted replica rewrote the leader first | **It hid a fault**, and is undone. A snapshot with more rows outlasted the log, and the replica never became ready. The old form fails 3 of 3 runs on that commit, and passes from `771abb7`, which keeps the log longer. Reading the diff alone had accepted the change |
| `4388347`, `096348e` | Two tests of the rewrite policy scale their sizes with its shares | Their assertions are unchanged, and two cases were added |
| `c428804` | The test of provisional measurements is replaced | Stricter. `TestStallEndsWithTheLastCompaction` requires the outcome on a real store, not the mechanism |
| `936b148` | The test of the replica cursor is replaced | As strict. The test of sweeps has the same split, and also checks their order |
| `06793ef` | `TestNewerFormatIsRefused` uses version 6, and storage tests run at the newest level | As strict. `FuzzDecodeRow` now requires a round trip. A store at the base level keeps its own test, and `test/upgrade` |
| `e941849` | The tests of the value cache go with it | The cache of spliced blocks has the same two properties, and `requireContents` now also reads through it |
| `41e6771`, `a18f2ef` | The tests of held sequential writes and of runs in parts are removed | Both mechanisms are removed too |
| `91e56e8` | The largest HTTP batch goes to a cluster of its own | Its assertions are unchanged. It no longer meets other requests, which it did only by chance |
| `771abb7` | Seeds draw `split-size auto` in place of one of two `256MiB` | Every earlier value is still drawn, and "interrupted snapshot" is a new fault |

## A fourth review

A model that had written none of them read every changed or removed line of a test in `2c3e590..f131ec9`, except in commits that only rename or wrap lines, and
read `91e56e8` again. None needed a correction.

| Commit | Change | Verdict |
| --- | --- | --- |
| `88a7743` | The test of a restarted replica no longer rewrites its leader | Stricter. Its statements are again those from before `4388347` |
| `91e56e8` | The largest HTTP batch goes to a cluster of its own | As strict: the same configuration, requests and assertions. Other tests had got the documented overload error while it ran alone. `TestWaiterIsRefusedWhileFinishedTransferKeepsItsLease` requires that error |
| `4bcd1db` | `test/promises` draws `purge-after`, omits keys from half of its runs, and interrupts moves | Stricter. Whole runs and the default of 24 h are still drawn, and seven more metrics must be positive |
| `a6bf2c1` | A simulated copy's directory is created outside the bubble | No check changed |

In `f131ec9..31714df`, one replaced test is restored beside its replacement. `TestCallersThatPauseBetweenUndelayedCallsStaySequential` allows 5% more time, where the new
test allows a tenth of the calls to be delayed, and it passed 20 of 20 runs. The tests of node health gained a field in their exact comparisons.

## A fifth review

A model that had written neither commit read both, and the trace of seed 5003927. None of the changes needed a correction.

| Commit | Change | Verdict |
| --- | --- | --- |
| `a2d16b4` | The simulated operator may force the loss of a node at a clone's address | As strict, and the old test was wrong. `mayWaitForNode`, which permits a wait, is unchanged. Only the proof that the node is gone differs: a stopped clone never answers, so every machine must answer with another ID. A clone that shares the ID of a running original is still never forced |
| `89cd888` | `TestBench` repeats its change scan for 10 and 50 s if no job made a second pass | As strict about answers: each attempt must exit 0 without a violation, and a second pass is still required. A first pass may now take 50 s in place of 2 s, but that was a speed target. 3 runs passed |
| `89cd888` | `TestSalvage` tries the running server earlier, and scans the expected values after the kill | As strict. The refusal has the same assertions, and no write follows the kill. The node has less time to learn of the last commit, which salvage must not need. 5 runs passed |

The wait in seed 5003927 was permitted:

| Time, s | Event |
| --- | --- |
| 19.86 | Node 4 loses power |
| 19.95 | The clone, node 6, becomes a voter of the system partition. A move is also adding it to partition 2 |
| 20.57 | Node 6 stops for good |
| 20.93 | Node 4 opens its lineage without a marker. Its replicas of those two partitions stay fenced from here on |
| 24.66 | Node 4 loses power again |

The first power loss decides, not the second: a machine rebooted, and the voter failed meanwhile. Node 4 excluded node 6 at 21.78 s, but an exclusion covers no earlier
reboot. Service without a reboot was not at stake, and node 4's own disk was its only evidence. The status named node 6, and node 4 reported that `--trust-disk` would end the wait.
With the change, the operator forces the loss at 42.77 s, and the seed passes.

One looseness is older than this commit: `mayWaitForNode` accepts any unconfirmed reboot of a voter. It then forces the loss even where `--trust-disk` would do.

## A sixth review

A model that had written none of these commits read them. Seed 5050352 was not replayed, and no fix was reverted to see its test fail.

| Commit | Change | Verdict |
| --- | --- | --- |
| `6321738` | The simulated operator declares a stopped clone lost, without `--force` | The old test was wrong for a `dead-after` of 5 minutes. The new one is looser than it must be: it also helps at 2 and 6 s, where the cluster must repair that loss by itself. No check of an answer changed |
| `458e91a` | The test of a rebuilt system partition waits for another node's directory, and not for `cluster get` | As strict. The command asks the controller, so it never showed the precondition. The assertions are unchanged |
| `349ca03` | A following copy whose checkpoint covers lost writes must exit 3, where it had to converge | Changed with the behaviour. Two reruns must leave the destination unchanged, and the remedy must converge. It checks no message, and has too few partitions to reach the fault in `promise-check.md` |
| `e460936` | The checks that the status page hides an old p99 are gone | As strict. That mechanism is gone too, and the node's test now requires the window to advance without a call. It starts the timer itself, so it does not show that `node.Start` does |
| `34f583c` | Two new tests of the choice of witnesses | Only additions. The candidates change, and the quorums do not. Equal witnesses give the same plan as before |
| `85b2ef8` | A new test of a relay's stall timeout | Only an addition, with a bound on each side. Up to 140 nodes, the timeout is still 700 ms |

## Changed with the behaviour

Two tests now expect a wait where they expected service. Both are losses of availability, which the changelog states.

| Case | Reason |
| --- | --- |
| A voter dies during the reboot of a node that had stopped cleanly | A clean stop no longer starts an exclusion. Dropping one when the marker matches is unsafe, as the search shows |
| A reboot beside a dead node in a cluster of three | That exclusion could not end after a second outage |

## The six earlier changes

| Commit | Now |
| --- | --- |
| `d46b379` | The fixed second between restarts is gone, and every survivor restarts. It remains only between nodes that share no partition |
| `de853af` | The fault is in the default run again |
| `4ffb6d6` | An intact disk may never lack an acknowledged entry, which is stricter than before that commit |
| `54e78f3`, `5400978`, `f169af5` | See `97c7798` and `0506005` above. A check that forced nothing would contradict the documented waits |
| `3c4ba34`, `02712d1` | A noisy link has a p99 under 10 ms, and the share must return, with each of 11 kinds of noise |
| `ef3c00e` | Four metrics are exempt by name. Two of them were in no other test, and now are |
