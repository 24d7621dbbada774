# Job control

## Problem

An operator could not see which of 40 nightly scans were running, or slow one down, without a login on its host.

## Where the state is

| Option | Outcome |
| --- | --- |
| The system partition or the controller | A write or a request each second from up to 40 × 64 processes on one node, and no control without a quorum |
| A job ID in each page request | Nodes know no progress, imports read no pages, and every node would export metrics for every job |
| **A report each second to a node chosen by rendezvous hashing of the job ID** | Chosen. The segments of a job meet on one node, and a list asks each node once |

A report is the whole state, and its reply carries the command. `cancel` and `set-rate` repeat until the
reports show the effect, so a restart of the node loses nothing but the progress of segments that have already finished.
A cancellation names processes and not the job, so a resume is not cancelled again.

Every command needs the `admin` role. Certificates can share a name, so a name does not prove who owns a job, and its owner can send it a signal.

A reservation of `x/time/rate` keeps its delay after a change of the rate, and its burst also fixed the sizes of pages and
batches. `ratelimit` wakes the waiter, and those sizes follow the rate.

## A job whose node has just failed

For up to a second after a job's node fails or restarts, no node knows the job, and `cancel` said that it did not exist. Reporting to two nodes would
double the traffic and still fail when both restart. The commands instead ask again for two report intervals before they call a job absent. They do that even
if every node answers, because a restarted node answers with nothing. While a node that is not listed as down stays silent, they exit 3 and name it.
