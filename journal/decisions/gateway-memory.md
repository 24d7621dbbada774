# Bounding the memory of HTTP and gRPC scans

## Problem

A gateway page lives on after its handler has built it. An HTTP handler blocks in `Write`. A gRPC
handler returns at once and leaves the page queued in the transport, so a semaphore around the handler
bounds nothing. With 200 readers that stop and 1 MiB pages, that is 200 MiB, or more with several
streams on each connection.

## Options

| Option | Result |
| --- | --- |
| Share the node's page budget | Rejected on paper: a gateway request would hold a part of the budget while its own page request waits for another part, which can deadlock |
| A separate budget and a fixed write timeout | Rejected on paper: 200 stopped readers, 16 slots and a 10 s timeout make a live reader wait two minutes |
| A separate budget, pages that shrink with the number of users, and early aborts only while others wait | Built |

A lease starts at `max_bytes` plus one record of the largest size, shrinks to the encoded buffer, and
ends when the bytes are written. For gRPC, a codec gives the transport a buffer whose pool ends the
lease. gRPC never returns the buffers of a closed connection, so the abort timer ends those leases.

## Measurements

One node of three is the gateway for 50,000 random records of 1 KB. 200 readers stop, and 200 others
scan for 12 s. These are single runs on a heavily loaded machine, so rates are left out.

| `--memory` | Protocol | RSS before | Peak RSS | Live readers with no record | Failed requests of live readers |
| --- | --- | --- | --- | --- | --- |
| 256 MiB | HTTP | 204 MiB | 249 MiB | 0 | 0 error responses |
| 256 MiB | gRPC | 191 MiB | 252 MiB | 0 | 80 |
| 2 GiB | HTTP | 197 MiB | 395 MiB | 0 | 0 error responses |
| 2 GiB | gRPC | 165 MiB | 454 MiB | 0 | 3 |

With the larger limit, most of the growth is garbage that the collector is free to keep: a heap
profile of a similar HTTP run showed 96 MB live. About 40 MB of that is the embedded client's pooled
page and decode buffers, which the lease does not count, but which the number of leases bounds.

In one gRPC run at a load average over 300, the readers themselves were starved of CPU: 46 of 200 got
no record in 12 s, and 4,268 requests failed. The rule cannot tell a reader that needs over a second
for a page from one that has stopped.

## The rule closed connections that were fast

`TestConcurrentLargeValuesAreExactOrRefused` failed once on an overloaded machine. The rule timed each transfer alone, and so charged the peer for three delays that were not its own:
its other gRPC calls on the same connection, the node's send limit, and a suspension of the node. The first was a livelock: eight values of 1 MiB
held leases at once, each needed over a second, and the retries met the same rule.

The rule now samples the bytes of the connection four times a second. It skips a sample in which the writer waits for the send limit, and a suspension is one sample.
Resetting only the stream was not built: the calls were not slow, so none of them should fail.

| 32 gRPC callers with 1 MiB values on one connection, `--memory 256MiB`, 10 s, one run each | Before: succeeded; `UNAVAILABLE` | After |
| --- | --- | --- |
| Puts through a link of 6 MB/s | 0; 320 | 70; 0 |
| Gets through that link | 2; 320 | 66; 0 |
| Puts, while the node is suspended for 1.1 s of each 1.2 s | 65; 114 | 128; 0 |

The test is unchanged. It was run in several copies on one CPU of a machine with a load average of 100 to 900, old and new servers alternately:

| Copies | Runs | Connection closed: before, after | A write made no progress for 5 s: before, after | Passed: before, after |
| --- | --- | --- | --- | --- |
| 4 | 20 | 10, 1 | 1, 7 | 9, 12 |
| 10 | 30 | 24, 4 | 1, 26 | 5, 0 |

So the test still needs a machine on which three nodes commit 8 MiB within 5 s, and on which its own process runs once a second. Before, a closed connection usually ended the run first.

Later measurements, and the bounds on requests, are in [process memory](process-memory.md).
