# The Python client

## Problem

Batch jobs are written in Python, and each had to write its own retries, checkpoints and end test. A loop that
trusts `done` cannot notice a proxy that drops `segment` or serves a cached page.

## Decisions

| Question | Chosen | Not chosen |
| --- | --- | --- |
| Protocol | HTTP, at first through urllib3 (see below) | gRPC: generated code and a protobuf version that must match the batch framework's. The native protocol: a second decoder of the page format |
| Coverage | The client decodes each token and hashes each key, so it knows where a segment must end | Opaque tokens, which show only that a token changed. The cost: a new token format needs a new client, and an old one refuses it |
| Writes after status 503 or a lost response | `OutcomeUnknownError` at once | A retry: a conditional write that had succeeded would then report a failed condition |
| Checkpoints | The caller acknowledges each page, and one out of order is refused. The JSON has a checksum, because a missing entry means a finished segment | Advancing on delivery, which skips a page whose processing fails |
| Parallel scans | One request in progress for each of `worker_count` segments, with the next one sent when the page is taken. Processes, through `split_segments`, add cores | A queue between threads and the caller, which needs a bound and a shutdown of its own |
| Noticing a recovery | One response field, `recoveries`. Without a token it covers the range, from the node's directory, and the checkpoint keeps that list. A stale directory can only cause a false failure | An epoch in each page alone: the client has no earlier value for a partition that it has not read. One number for the cluster: epochs of different partitions can be equal, and splits change their sum. A request parameter, which an older node would refuse |
| A failed `next_address` | Skipped for ten minutes | Trying it for every page: behind a firewall, each would wait for the connection timeout |

## One cluster, one deadline, and a known outcome

Real use found five faults: endpoints of two clusters were mixed, a response that trickled outlasted any timeout, a failed TLS handshake
was an "unknown outcome", a refused certificate was retried, and a scan hung after a fork. Three of them came from urllib3's model: its timeouts apply
to each read, its exceptions do not say whether the request was sent, and its pools hold locks across a fork.

| Question | Chosen | Not chosen |
| --- | --- | --- |
| The HTTP layer | `http.client` over a socket that computes each timeout from one deadline. The client connects and sends in separate steps, so it knows whether a write left. One dependency fewer | Subclasses of urllib3's pool and connection, with the deadline in a thread-local variable: as much code, on private hooks. A timer that closes the socket: a thread for each call |
| One cluster | The first call asks all endpoints, as the Go client does. Every request then names the cluster in a header, which the node checks before it acts | A probe on each new connection, which needs no server change, but proves nothing behind a proxy that closes connections or chooses a node for each request. A response header: too late for a write |
| Forks | A thread for each page, and a pool that names its process. A scan repeats its reads in the child | An executor: its threads, queue and lock are all broken in the child |
| Oversized input | Checked before sending | The node's answer: far over the limit it closes the connection, which looks like an outage |

## Measurements

500,000 records with 200-byte values, on loopback and a heavily loaded machine; thousands of records/s in three runs.
One process scanned 149, 170 and 171 with gzip, and 199, 208 and 257 without. Four processes scanned 365, 405 and 430.
gzip stays the default, because jobs run on other hosts than the nodes. gRPC was not measured.
