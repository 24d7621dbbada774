# How a client finds its cluster and its nodes

## Endpoints of two clusters

The first endpoint to answer selected the cluster, so an export with one endpoint of an empty cluster sometimes backed up nothing, and verified.

| Option | Result |
| --- | --- |
| Wait for every endpoint | One paused node adds the dial timeout of 3 s to every command |
| Take the majority | Wrong whenever the mistake is the majority |
| Compare the handshakes that finish within 500 ms of the first, and end the client if a later one differs | Chosen. A short command can miss a second cluster that is over 500 ms slower; a job cannot |

With a cluster ID, foreign nodes refuse the handshake, so the client neither waits nor fails while one right endpoint answers.
The first version then asked the endpoints for the directory in random order, which paid for a silent one twice: 1.0 s.

## Idle clients

A client learned of new nodes only from a failure, which is too late once all the nodes that it knows are gone.

| Option | Cost of 3,000 idle clients |
| --- | --- |
| Watch one node | 3,000 connections and handlers, against a limit of 1,024 on a small node |
| Poll one node over a pooled connection | 3,000 connections, and a node that is cut off hides all news |
| Poll a random node over pooled connections | About three connections each, until they expire |
| Poll a random node every 15 to 25 s, and close the connection | Chosen. In one run without TLS, 144 lookups a second raised the CPU of three nodes together from 3% to 14% of a core |

## An unreachable leader

A client that was cut off from one node could not write to the partitions which that node led. Nor could a gateway whose node was.

| Option | Result |
| --- | --- |
| A follower forwards each request | Needs code for each method, memory for each request and page, and a second timeout. The leader sees the follower's role, not the caller's |
| A node carries the bytes of a connection | Chosen. One mechanism for all channels, 64 KiB for each tunnel, TLS from end to end, and the target may run the first release |

A tunnel could have been one more candidate in the retry loop. Then every write that is slow for 1 s would reach its leader twice, and each failover
would spend attempts on tunnels to a dead node. So a background probe chooses the path: a call on the pooled connection, a new handshake, then up to three proxies,
150 ms apart. The handshake keeps a long queue on the pooled connection from passing for a cut.

With one link of three simulated nodes cut, no call failed, and the longest took 1.4 s from a Go client and 1.7 s over HTTP.
On three real processes, with nftables dropping one client's packets to each node in turn, none of 35,263 conditional puts failed, and the longest took 1.41 s.

## What failed

A write took a new request ID at most 8 times. When that became "until the deadline, with backoff", the new ID read the client's shared clock offset
after the delay. In a simulated cluster whose leaders had different wrong clocks, the parts of one batch overwrote each other's offset until it timed out.
A renewal now uses the time that its own partition reported.

## A silent endpoint beside restarting ones

One of 9,677 seeds missed the 5 s in which partitions serve after a restart. They had leaders after 2.5 s, but the new client made its
first contact only after 3 s. Its five live endpoints had refused a connection in the first milliseconds of their start, and it
waited for the dial timeout of the sixth, which had no power, before it tried any again. It now retries the failed endpoints every
250 ms during that wait. Ending the round early instead would lock out an endpoint whose handshake is merely slow.
