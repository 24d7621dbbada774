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

## Measurements

The first runs were all on busy hosts. Cells are thousands of records per server CPU-second, and the worst node's write p99.

| Run | Go client | Gateway |
| --- | --- | --- |
| 4 paced jobs without writes, on 4 shared CPUs | 2,341; 1,688 | 1,690; 1,637 |
| 8 unpaced jobs there, at 4.1 and 1.5 million records/s | 4,321 | 2,887 |
| `night` there for 15 s, where the gateway's jobs exceeded their rate by a third | 511, 6.5 ms | 581, 7.9 ms |
| `night` on 32 vCPUs that waited 23 to 394 s a run for their host | 266, 7.7 ms; 161, 42 ms; 185, 19 ms | 81, 84 ms; 141, 84 ms; 98, 99 ms |

The gateway's jobs then had 8 workers and 128 segments, so their pages held 2,450 records against 3,270. Paced ones now have 2 workers, as the Go client does.
A slow reader also bears more of the nodes' idle CPU: 0.05 cores are 0.6 µs for each record of a Python client.

`38c0dd9e` has those 2 workers. It ran on an AMD EPYC guest with 32 vCPUs, with `--scan-interface go` and `gateway`, `--partial-passes --write-only-duration 0s --max-write-p99 0`, and the flags below. † marks a host that was not quiet.

| Run | Go client | Gateway |
| --- | --- | --- |
| `--profile night --duration 20s --warm-up-duration 3s --settle-timeout 5s`, alternating | 183†; 196†; 283 | 176†; 231; 243 |
| Stolen in those, % | 10; 9.8; 0.1 | 22; 1.6; 0.1 |
| 4 paced jobs without writes, once, side by side on 10 vCPUs each | 935 | 911 |

The last row has `--profile throughput --keys 1500000 --tls --age-share 0.125 --zipf 0 --write-rate 1 --read-rate 0 --jobs 4 --scan-duration 12s --change-interval 0s --duration 10s --stagger 0s --warm-up-duration 2s --settle-timeout 15s --directory /dev/shm`.
Every pair is within 1.3 times the Go client's CPU. **Missed target:** one of the gateway's two quiet nights [exceeds 10 ms](arrow-scans.md#measurements-python-client).
