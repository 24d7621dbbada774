# A gateway on the job's host

## Problem

Through HTTP or gRPC, a node decodes each block, encodes the records again and usually compresses them. In prototypes that cost 2.6 to 6.3 µs a record, against 0.29 for the Go client.

## Decisions

| Question | Chosen | Not chosen |
| --- | --- | --- |
| Code | The node's gateway and listeners, with a remote client | A second, simpler proxy, which would lack the memory budgets, histories and strict parsing |
| The fixed cost of a page | Pages of up to 3 MiB, which is nearly the Go client's and below gRPC's default limit | 1 MiB, as on a node. Reading ahead and serving several responses from one page: a page would no longer show the writes acknowledged before its request |
| `recoveries` | One directory lookup at the start and the end of a scan, except for one tag | The client's own copy, which can be 25 s old, so that the last page could omit a recovery |
| Fair shares on the nodes | One job for the whole gateway | One for each connection, which would outweigh jobs of the Go client |
| TLS | None on loopback, and a node certificate elsewhere | Always: a job's host has only a client certificate, which cannot serve |

