# The night on many machines

## Question

At the customer's size, 600 servers with a CPU each and 300,000 writes/s, does the night stay exact through a zone's reboot, a zone's network partition and the loss of machines?
What do a cut and a healed partition cost there, and how much more CPU does a write take than on 6 nodes?

One machine cannot answer this. With 600 processes on 32 cores it sustained 3,000 writes/s, and its saturated CPUs made leases end and cuts time out ([the rehearsal](benchmark.md#the-restore-of-an-export)).

A rehearsal on about 30 machines comes first. It checks the scripts and the faults, gives the 6-node figures, and shows whether one core a server suffices beside the tunnelled network.

## The size

The rehearsal passed on 18 one-core servers, but left them only about 7% idle: the tunnel, interrupts and stolen time took twice as much as the server. Packets cost more in a larger cluster, so 600 such machines would measure their saturation.
600 machines of two cores exceeded the budget. The run therefore has **600 servers on 300 machines of three cores.** Each server is pinned to a core of its own, and the third core is left to the tunnel.

## The run

One run, of commit `d7d79749`, with TLS and `--memory 2GiB`. There were 43 writers of six cores, 20 scanners of four, and a coordinator of eight.
The command was `scripts/large-run night --export-segments 8 --duration 280s`. **It had 16.7 million keys, not 4 billion,** all cached, so it says nothing about disk reads.

**The night was exact.** It checked 2,709 million records of 129 complete passes, the history of each of 18.3 million keys, and the 17.4 million records of the restored export. There was no violation, no write failed, and no operator acted.
A pass took 68 s against its pace of 60, with 1.23 writes a key and 87 moves or splits.

| | 600 servers | 6 servers, placed likewise | 18 one-core servers, with the faults |
| --- | --- | --- | --- |
| Writes/s | 299,760 | 2,999 | 8,987 |
| Server CPU a write without scans, µs | **474** | 470 | 390 |
| Records per server CPU-second | 58,000 | 53,000 | 64,000 |
| Write p50; p99 without scans, ms | 8.4; 76 | 6.8; 33 | 6.9; 58 |
| Write p50; p99 in the night, ms | 8.4; [7,340](#the-write-p99) | 9.0; 42 | 10.8; 105 |
| `bareprobe` p50; p99, ms | 7.1; 141 | 7.4; 29 | |
| Cuts made; failed | 28; 0 | 7; 0 | 14; 0 |
| A cut's longest pause on any node: median; maximum, ms | **121; 309** | 8; 21 | 40; 118 |
| Creation of a cut: median; maximum, s | 0.77; 5.1 | 0.15; 0.23 | 0.29; 0.66 |

The processors of these machines differ by up to a factor of two. Six servers on one-core machines took 437 µs a write, and on two-core machines 578. So the cost of a write does not grow with the cluster by more than that spread.
Of all the pauses of single nodes, 68% were within 50 ms and 96% within 100 ms. A pause lasts for a round trip to the slowest of 600 nodes, and the p99 of one bare write was already 70 ms or more.

## The faults

`cluster status` was sampled every 5 to 13 s, which is the resolution of these times.

| Second | Fault | Effect |
| --- | --- | --- |
| 48 to 58 | 200 servers lose power, and restart | One sample had 1 unavailable partition of 3,635. The zone had caught up 9 s after its restart, and had its leaders back after 21 s |
| 118 to 158 | 200 other servers, among them the controller, are cut off from servers and clients | Their leases ended after 19 to 21 s, and no surviving server logged another end of a lease. No sample had an unavailable partition |
| 158 | **The network heals** | 99% of the partitions had caught up after 12 s and all after 18 s. Leaders were balanced after 29 s. Write p50 rose from 10 to 13 ms for 5 s |
| 213 | Two machines, with four servers, are destroyed. Six servers join | The last of 75 partitions was repaired about 60 s later, of which `dead-after` is 45 s |

Scans fell from 10.5 to about 5 million records/s from second 142 to 169, because [passes waited for a few slow machines](#the-drop-in-the-scan-rate). The export kept its cut through the first two faults, and took 176 s against a pace of 140. Its restore took 110 s from one machine.

## The drop in the scan rate

**The likely cause: with one zone cut off, some partitions had both remaining replicas on machines whose CPU the host was stealing.** Every pass needs those partitions, so it ended with a tail in which it read nothing else.
The run has no trace of single pages, so this is inferred from its samples and metrics, and from a reproduction. The client is unchanged.

| Evidence | |
| --- | --- |
| The jobs were slow, and not blocked | A scanner with one job received 0.1 to 1.5 MB/s from second 144 to 163, against 85 before. The end of its first pass had such a tail too, of 5 s |
| The mean hid the slow machines | From second 142 to 158 the median server machine had 1.2 idle cores. Nine of 198 had under 0.5, and 1.2 to 1.9 stolen |
| A slow machine whose partner in the ring was fast cost little | The three slowest sent 2 to 3 MB/s, and their partners 13 to 18, against a median of 9 |
| Three pairs of partners were both slow | Each of those six had 0.85 to 1.5 stolen cores. Five of them had the longest page admissions of the 301 sampled servers: 310 to 566 s in all, against a median of about 10 |

The reproduction has 30 servers on virtual time, and 12 jobs that are paced to 10 s. A slow server takes 1 s more for each page, and the two share 12 of 180 partitions.

| Duration of a pass, s | No slow server | One | Two |
| --- | --- | --- | --- |
| All zones up | 9.6 | 9.6 | 9.6 to 10.0 |
| A zone is cut off | 9.6 | 9.6 | **39 to 45**, with 90% of the records after 8.5 to 9.5 |

The two servers need 24 s for those pages with three workers each. In that case a job also sent 35 to 54 requests beyond its 180 pages, so hedges and retries probably explain the rest. In the run there were 1.02 requests a page.

The benchmark adds a delay of its own: between two passes, a job reads the clock of every writer. Eight scanners resumed together at second 77, up to 3.6 s after their passes had ended, when the writers were 6 s late.
The rehearsal's drop began with its partition and ended before the heal. Its remaining servers had 4 to 26% of idle time, and I did not examine it further.

### A wrong guess: the start of a scan waits for each silent node

It waits for a few timeouts, and their number hardly grows with the cluster. The table has the seconds to the first page for 9; 60 servers on virtual time, with a round trip of 4 ms and six partitions a server.
Each is the worst of 1 to 5 runs. A node is marked down after 4 s at the earliest. Over HTTP and gRPC, the new client is a node that has served no scan.

| | All zones up | 1 s after the cut-off, used client | New client | 15 s after, used client | New client |
| --- | --- | --- | --- | --- | --- |
| `ScanParallel`, or `ScanPages` with its check for lost writes | 0.04; 0.04 | 0.01; 0.01 | 0.54; 0.54 | 0.01; 0.01 | 0.54; 0.54 |
| `ScanParallel` with initial watermarks | 0.06; 0.08 | 0.5; 1.1 | 1.6; 1.6 | 1.0; 1.1 | 0.6; 0.6 |
| HTTP with `/v1/histories` | 0.06; 0.08 | 1.0; 1.2 | 1.0; 1.2 | 1.0; 0.08 | 0.05; 0.08 |
| gRPC | 0.03; 0.03 | 0.02; 0.02 | 0.02; 0.03 | 0.02; 0.02 | 0.02; 0.03 |
| `export` | 0.2; 0.3 | 2.8; 4.6 | 3.7; 3.2 | 1.3; 1.8 | 0.7; 0.8 |
| `audit` | 0.06; 0.08 | 0.5; 1.1 | 1.5; 1.6 | 1.0; 0.04 | 0.6; 0.6 |

From the last page to the end, an export took at most 0.63 s, HTTP's verification 0.12 s, and the others 0.03 s. The silent zone added at most 5.1 s to a whole scan or job.
On 18 servers, six paced jobs kept their pace through passes that began and ended beside it.

## The write p99

**The night has no valid p99 over all writers.** Their own lateness had a p99 of 6,750 of those 7,340 ms, and they left 254,000 of 84 million writes unsent.
Nine of the 43 writers had a p99 of 1.3 to 22 s. Nine machines also ran out of idle time, while the host stole peaks of 3.7 to 5.1 of their 6 cores; the report of that commit sorted its writers, so I could not match the two lists.
The other 34 writers had a p99 of 76 to 228 ms over the whole night with its faults, and the median of all 43 was 92 ms. For `bareprobe`, without faults, that median was 74 ms, and one writer had 1.2 s.

On the first server of each machine, the time from a write's arrival to its reply was within 10 ms for 90% of the writes, and within 50 ms for 99.1%. That includes the load and the restore.
So **these machines miss 10 ms,** with and without a store. The late writers also hide what the heal added to the tail.

## Where the time goes

Means over the server machines from second 12 to 45, before the first fault. The jobs were paced, so the idle time is slack.

| Share of a machine's three cores | % |
| --- | --- |
| The two servers | 19 |
| The tunnel, kernel threads and other processes | 21 |
| Interrupts | 6 |
| Stolen by the host | 11 |
| Idle; idle with a disk request outstanding | 40; 4 |

A server took 0.28 cores, and 0.24 without scans, so the writes are five sixths of a night's CPU. In profiles of three servers, the event loop had 43% with its sends, pages 11%, log syncs 8% and rewrites 4.5%. System calls were a third of the total.
The largest server had 758 MiB resident.

## What went wrong

`bareprobe` needs every server of its list, and I first ran it with the destroyed machines in that list. Its figures are from the third attempt, on the 596 remaining servers, beside the idle store.
