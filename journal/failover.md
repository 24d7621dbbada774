# The time to elect a leader after a silent loss

## Problem

On 96 machines, the slowest write across three destroyed nodes took 3.3 s, against a limit of 3 s. On one machine with
18 partitions it took about 2.1 s. The client was the first suspect, but it polls the survivors at least every 333 ms.

The cause was the tail of the election, which many partitions reach and few do not. Both survivors must agree, and three
things left them waiting for a timer whose range doubles with each attempt:

| Cause | Change |
| --- | --- |
| Raft ignores a pre-vote request until the recipient has also given up on the leader | The request is kept, and replayed at that moment |
| The first voter campaigns, but lacks the leader's last entry | The other voter campaigns as soon as it sees that log |
| Two timers fire together, both pre-votes are granted, and each replica votes for itself | Between equal logs, a candidate of the last tick ignores a request from a higher replica ID |

Shortening the 1.5 s of silence would have hidden the tail, and made a busy node look dead more often.

## Result

`TestElectionAfterSilentLossNeedsNoTimeout` times the election on virtual time, from the moment at which both survivors suspect the
leader. The changes were measured together.

| | Elections | Over 50 ms | Over 0.5 s | Slowest |
| --- | --- | --- | --- | --- |
| Before | 600 | 100 | 21 | 1.7 s |
| After | 1,800 | 0 | 0 | Under 50 ms |

`BenchmarkFailover/SIGSTOP` gives the slowest put in seconds: 3 nodes and 512 closed-loop writers on 5 cores, 23,000 to 34,000 puts/s,
in alternating runs of three failures each. The client's backoff rounds it to about 1.75 or 2.0 s.

| | Run 1 | Run 2 | Run 3 |
| --- | --- | --- | --- |
| Before | 2.10, 2.01, 2.08 | 1.96, 1.76, 2.00 | 2.09, 2.06, 2.13 |
| After | 1.73, 2.03, 2.00 | 2.06, 1.76, 2.02 | 1.74, 2.01, 1.75 |

The run on 96 machines was not repeated for this entry.
