# Retries in the Go client

## Problem

Four requirements pull the retry policy in different directions:

1. Without a quorum, a worker sends at most 5 requests a second.
2. Writes resume within 1 s of a leader's crash, and within 3 s of its silent loss.
3. A move costs a scanner at most 2 extra requests.
4. A retried write never takes effect twice, and a slow cluster still makes progress.

The figures below come from the package's tests, on virtual time against mock servers, or from
arithmetic where stated.

## One layer

`internal/kvclient/exchange.go` is the only loop that sends a request again. The connection pools, the
batcher and the gateways do not retry, so attempts cannot multiply between layers. A retry is
immediate only if the route changed since the attempt was sent, whichever worker learned the change.
Since the table accepts only higher epochs and terms, immediate retries are bounded by real
changes in the cluster. Every other retry waits.

## The backoff cap

Delays double from 5 ms to 250 ms, plus up to a third of jitter: 3.4 requests a second on average
and never more than 4. A client's shared directory lookup adds one every 2 s. With one lookup a
second, a scanner on real processes measured 5.0 requests a second, which left no margin.
A cap of 200 ms would exceed the limit together with the lookups. A cap of 500 ms could by itself miss the 1 s target
after a 600 ms election.

Rotating over all three replicas would spend every third delay on the crashed leader. A node that
refuses a connection is therefore ranked last for 1 s, and the followers are polled instead.

The budget, 1,000 retries a second for a whole client, delays a retry and does not refuse it. A
budget that refuses would turn a short outage into failed writes.

## A silent node

| Option | Result, by arithmetic |
| --- | --- |
| Cancel the attempt after 1 s and rotate | The followers still name the old leader, so the client returns to it and loses another second. An election that ends at 2.2 s gives a write at 3.2 s. A leader that needs over 1 s never answers in time, and receives the write once a second |
| The same, with a growing timeout | Slow leaders work, but failover takes longer still |
| Keep the attempt pending, and ask the other replicas meanwhile | Chosen. The first success wins |

With the third option, a leader that takes 5 s receives the write once. With an election at 2.5 s
after a power loss or a pause, the last of 24 staggered writers finishes before 3 s. That needs one
more rule: once a node has been silent, later attempts on it wait only 250 ms before they also ask
elsewhere. Otherwise a write that starts just before the election waits a full second after it.

## Request IDs

- After a split, the parts of a request keep its ID and their ordinals, because both halves inherit
  the deduplication table. The division reads one state of the routing table. If a route arrived
  halfway through, two parts could reach one partition, which would drop the second as a duplicate.
- `REQUEST_EXPIRED` leads to a new ID only if every earlier attempt is proven to have had no effect.
  A pending attempt counts as unproven. Otherwise the caller gets `ErrOutcomeUnknown`.

## What failed

The first version counted failures per request only. In the test where a lagging replica keeps
naming former owners, every page asked that replica first, because the routing table still named
it as leader: 31 wasted requests and lookups in a scan of 30 pages. Reads now avoid a node for 3 s
after it fails without supplying a better route, which leaves at most 2.

The first version also limited a whole page attempt to 10 s. On servers starved of CPU, all 40 jobs of
the `throughput` benchmark then stopped for 30 s and failed: each attempt was cancelled while it was
being served, and its retry joined the back of the queue. The parallel scanner had the same defect in
another form, since it left an interval after two replicas failed, and cancelled the attempt on the
third. Now only a pause in the input is a timeout, the timeout doubles once it has expired, a body that
is arriving outlasts the call's deadline, and a worker leaves an interval only after refusals.

## Choosing a replica for pages

All clients prefer the leader. That choice needs no coordination, the balancer already spreads
leaders evenly, and one replica of each partition fills its cache. A client moves to another replica
when the leader's page latency exceeds four times the alternative's plus 25 ms. With a leader
that takes 200 ms against 1 ms, a scan of 200 pages sends it one.

## Pages carry recent route changes

`paced` had made 1.035 requests a page at `baseline`, and later failed its gate of 1.05 with 1.059, 1.066, 1.056 and 1.078. A job learned of each move
only from the former owner's refusal. I did not isolate what had raised the ratio; compressed pages hold more records, so a pass has fewer of them.

Smaller pages, or a periodic directory lookup that the ratio does not count, would improve the figure and save no request. Instead, a page that ends a partition
now carries the routes of the 8 partitions that changed last in the node's directory. Three runs then gave 1.024, 1.030 and 1.035, all exact. They ran at the same
time on a busy machine, with `--memory 1GiB`, and were not alternated with the old version.

## No retry just before the deadline

A write that every node refuses has certainly had no effect, and its caller should learn that. But a retry that was in flight at the deadline
turned the error into "outcome unknown". That failed a test of the error codes in 5 of 300 runs, depending on the jitter of the last backoff.

| Option | Verdict |
| --- | --- |
| Wait for the pending attempt beyond the deadline | The timeout would no longer bound the call |
| A fixed margin | Too long for a timeout of 100 ms, or too short for a slow link |
| **No retry in the last 1% of the timeout**, while the write has had no effect | Kept: 0 failures in 600 runs. It is 300 ms by default, and a slower refusal still ends as "outcome unknown" |

`TestRefusedWriteIsNotRetriedJustBeforeItsDeadline` times the refusal on virtual time, and fails in 50 of 50 runs without the rule. Its first version passed
without it, because an unknown outcome also wraps the last refusal.
