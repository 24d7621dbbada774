# Where the time goes at full size

## Question

On 600 one-core servers with TLS, 300,000 writes/s and 40 unpaced jobs: how long does a pass take beside the hardware's limit, and is the difference computing, a tail of slow machines, or waiting?
The answer selects what to speed up first.

## Size

**The run had 450 servers and 225,000 writes/s, not 600 and 300,000,** because only 500 machines were available. Each server had the full-size rate of 500 writes/s.
**It had 13.5 million keys, not 4 billion:** 30,000 a server, all cached, so it says nothing about disk reads.

Servers were one-core AMD EPYC virtual machines in three zones, with TLS and the code of `8c7d3d90`. Their network runs in tunnels on the same core. There were 29 writers and 20 job hosts, of 6 cores each.
Writes were uniform, with a point read for every ten. No fault was injected. Each column below is one run, from empty servers on the same machines.

```sh
telwick bench nightly --profile paced --endpoints db1:7400 --certs-dir certs --writers ... --scanners ... --json \
    --keys 13500000 --zipf 0 --scan-duration 0 --stagger 0s --single-pass --partial-passes --duration 160s --change-interval 800ms --workers-per-job 64 \
    --settle-timeout 4s --warm-up-duration 6s --write-only-duration 8s --operation-timeout 60s --timeout 60s --max-requests-per-page 0 --max-write-p99 0
```

The run with default readers had no `--workers-per-job`, and `--duration 130s --change-interval 600ms`. [`machinesampler`](../../docs/benchmark.md#where-the-time-goes) ran on every machine.

## The table

Three figures in a cell are the times at which half, 90% and the last had finished. Those of servers have a resolution of 1 s, and those of the start count from the launch of the processes.

| | Default readers | 64 readers a job |
| --- | --- | --- |
| **The pass** | **Stopped after 131 s, at 13%: about 1,000 s at that rate** | **119 s** |
| [The limit](#the-limit); the pass over it | 23 s; about 45 times | 23 s; **5.3 times** |
| Records/s a server. A night of one hour needs 74,000, and one of four hours 18,500 | 1,240 | 10,400 |
| Writes a key; moves and splits in the pass. A night has 1.1; 80 | 2.2; 210, until the stop | 2.0; 145 |
| Records checked; violations; failed writes | 73 million; 0; 0 | 564 million; 0; 0 |
| **Phases, s** | | |
| Start: servers are ready | 8.5; 8.5; 12.5 | 5.8; 6.8; 11.8 |
| Start: `cluster init` has returned | 15.1 | 15.5 |
| Load: a server's last write. Every batch spans most servers, so they end together | 37; 37; 37 | 37; 37; 37 |
| Pass: a server's last page | | 104; 107; 120 |
| Pass: jobs | None finished | 117; 119; 119 |
| **Requests: p50; p99, ms** | | |
| Write without scans | 31; 334 | 31; 174 |
| Write during the pass | 32; 403 | 35; **16,712**, which is [one writer's host](#why-the-last-were-last) |
| The writers' own delay, which those include | 0.2; 51 | 0.2; 15,729 |
| Point read during the pass | 25; 319 | 28; 979 |
| Page | 260; 1,442 | 684; 2,966 |
| **A server's core in the pass, mean, %** | Until the stop | Until 90% of the jobs had finished |
| Computing: the server process | 28.0 | 28.6 |
| – write path; flushes and rewrites; pages; the rest | 18.8; 4.7; 0.2; 4.3 | 17.4; 4.5; 2.6; 4.1 |
| Sending and receiving: the tunnel | 20.4 | 20.8 |
| Interrupts, kernel threads and other processes | 21.3 | 20.9 |
| Stolen by the host | 22.7 | 24.4 |
| Idle with a disk request outstanding | 1.1 | 0.8 |
| Idle | 6.2 | 4.3 |
| **What a server waited for, % of the time** | | |
| Some thread was runnable, and waited for the core | 65 | 64 |
| A log sync was in progress; the disk was busy | 68; 11 | 67; 10 |
| Pages that waited for their turn, mean count | 0.01 | 2.6 |
| MB/s that a server sent; wrote to its disk | 1.8; 6.4 | 4.7; 6.3 |
| **Cores of 6: busy; stolen; idle** | | |
| A job host | 0.5; 0.6; 5.0 | 1.6; 1.1; 3.3 |
| A writer | 2.4; 1.1; 2.5 | 2.5; 1.0; 2.5 |

The division of the server process is that of CPU profiles of 12 servers, over 15 s early in the pass. The rest is point reads, TLS handshakes, the control plane, the Go runtime and metrics.

## The limit

These rates are of 12 machines of the same kind, without a store. The pass delivered 171 GB, at 304 bytes a record.

| Resource | Measured | Least time |
| --- | --- | --- |
| **Links of the job hosts**, 8.6 GB each | A four-core host received 380 MB/s of plain TCP | **23 s** |
| Cores of the servers, 380 MB each | Plain TCP costs 3.8 ms of the core a MB. `bareprobe` at 500 writes/s takes 60% of the core, and 24% is stolen, which leaves 16% | 9 s |
| Links of the servers | One server sent 69 to 222 MB/s | 2 to 6 s |

So more job hosts would lower the limit to 9 s. Neither rate includes TLS. `bareprobe` does not batch, so it is a reference for the cost of writes and not a floor. Its p50 was 6.3 ms, and its p99 71 ms.

## Why the last were last

**Three servers made the last 11 s.** After 100 s, 99.3% of the records were delivered. After 108 s only 17 servers still sent pages, and after 116 s three did. Every job needs every partition, so all jobs waited for them, and finished within 7 s of each other.

| Median or mean over the pass | All servers | The last 45 | The last three |
| --- | --- | --- | --- |
| Leaders; replicas | 6.0; 18.0 | 6.0; 18.1 | 6.0 to 6.5; 18.0 to 18.8 |
| Stolen, % | 24 | 26 | 26 to 33 |
| Idle, % | 4.8 | 3.3 | 1.2 to 3.8 |
| Waiting pages | 1.2 | 6.1 | 20 to 24, and at most about 135 |

They had the same processor model, no more work and no fault. Pages get what writes leave of a core, which is so little that a few points of stolen time probably decide a server's rate. A request that has waited 500 ms gets a short page, so
their pages shrank to about 400 records from a mean of 1,750, and they sent 1,300 to 15,000 records/s. Their followers had no pages left to serve, and did not relieve them; I did not find out why.

**The write p99 of 16.7 s is the load generator's.** For a minute the host stole about 4 of one writer's 6 cores, and that writer, with 3.4% of the writes, fell up to 25 s behind. The report does not separate the writers, so this run has no valid
write p99. The mean time from a write's arrival at its leader to the reply was 21 ms, against 17 ms without scans.

## What to speed up first

1. **The default number of readers: the jobs waited.** `readerController` takes a page latency above 150 ms for a queue, and lowers the count until the latency falls. Here a page took 260 ms on a server with no other page,
   because the core was busy with writes. Its formula then settles at the minimum of 2 readers, which fits the measured 5.3 pages/s a job: about 80 pages in flight for 450 servers. A fixed count was 8.4 times as fast. The controller needs a signal that rises with its own load, such as the wait that the server measures.
2. **Packets and syncs of the write path: the servers were busy.** Without any scan, 500 writes/s keep the core 70% busy beside 22% stolen. That is 1,400 µs a write, of which only 560 are in the server process.
   Each write costs the servers 5.8 packets sent, 6.2 received and 0.6 syncs. A log sync is in progress two thirds of the time while the disk is busy for a tenth, so most of it is a wait for the core. Pages got 2.6% of the core, and cost about 2 µs a record.
   Cheaper pages would therefore gain little, whereas each 3% of the core that writes give up would, by estimate, double the pages' share. The write p50 of 31 ms probably has the same cause: two-core servers [had 8.7 ms](scaling.md#a-night-with-faults).
3. **The tail,** which is a tenth of the pass: move the pages that wait at a saturated leader to its followers.

The load took 37 s, at 810 keys/s a server. Its batches of 4,096 keys spread over 2,700 partitions, so they cost nearly as much as single writes.

## What I guessed wrong

A rehearsal on 12 servers scanned 35,000 to 42,000 records/s a server, so I sized the keys for a pass of under a minute. It had a fixed count of readers, which hid the first finding, and 8 points more idle time without scans.
The slower pass is why the churn and the moves are nearly twice a night's.
