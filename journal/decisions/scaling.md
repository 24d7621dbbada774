# Scaling on separate machines

## Problem

Scan throughput a node must stay within 20% from 6 to 96 nodes, with exact results and a write p99 of 10 ms. Servers
were 2-core virtual machines. Their network runs in tunnels on the same cores, carries about 130 MB/s a node, and has a
median round trip of 2.3 to 3.8 ms. [The measurements](#measurements-scale) have the method and the figures.

## These machines cannot reach 10 ms

Telwick's p99 was 16 to 24 ms even without scans, and I had blamed the write path, because the benchmark's probe showed
3 to 7 ms. That probe sends one request at a time on an idle system. `test/benchmarks/bareprobe` has the shape and rate
of the real load, and no store: a client, a leader, two followers, and one sync on each.

| Six servers, two clients; each client's figure | p50, ms | p99, ms |
| --- | --- | --- |
| One round trip, 500 requests/s a node | 2.3; 3.1 | 5.8; 9.9 |
| One round trip and a sync | 2.9; 4.6 | 7.6; 11.2 |
| A replicated write, 50/s a node | 6.0; 6.0 | 10.4; 11.7 |
| A replicated write, 500/s a node, two runs | 5.3; 6.8 and 6.5; 7.7 | 12.2; 14.8 and 16.0; 18.7 |
| The same with one follower instead of two | 6.2; 6.3 | 14.6; 15.9 |
| Telwick without scans, both clients: 50/s a node; 500/s | 6.7; 7.5 | 12.7; 18.2 |

During the probe, one server spent 43% of a core in the tunnel, and the host withheld 12% of its CPU time. Later, the probe's
p99 was 9 ms on 6 nodes, 18 on 12, 19 on 24, 15 on 48 and 17 on 96. So two round trips and a sync exceed the limit before any
store or scan runs. A protocol of one round trip would start from 8 to 11 ms, so I did not build one.

| Attempt, on two clusters of 12 nodes, 15 s each | Thousand records/s a node | Write p99, ms | Without scans, ms |
| --- | --- | --- | --- |
| The kernel's default, BBR | 86; 87 | 32; 34 | 18; 24 |
| CUBIC on every connection | 86; 83 | 31; 31 | 20; 23 |
| A fixed limit of 10 MB/s, CUBIC | 25; 25 | 20; 20 | 16; 16 |
| 30 MB/s, CUBIC | 71; 71 | 27; 27 | 20; 17 |
| 30 MB/s, BBR | 71; 71 | 25; 29 | 18; 18 |
| 60 MB/s, CUBIC | 134; 134 | 34; 42 | 16; 24 |

The congestion control makes no difference. Scans add latency at any rate, because the tunnel's work competes for the cores.
`write-path.md` has the attempts with the sync hold and with a standby follower.

The large run was to follow once the 10 ms limit held on 96 nodes. It was [made later](#the-night-on-402-machines) without that condition.

## The bottleneck: estimating the link

On these machines some writes are always slow, so every node sends at its minimum share, a third of its link. The scan rate
is then the estimate of the link, and a job is as slow as the lowest estimates. The pacer measured the link by filling it
at the start of the first scan.

| Pacer | Result |
| --- | --- |
| Fill the link; stop at the first interval with a queue | Limits of 6 to 46 MB/s on equal machines. After 9 minutes of faults they were 1.4 to 8.2 MB/s, and jobs paced to 30 s took 98 s |
| Stop at the second interval, and average over 3 | Sockets accept bursts faster than the link: estimates reached 215 MB/s. On 12 nodes, 134,000 records/s a node against 88,000, but a p99 of 39 ms against 31 |
| Also stop when the rate no longer rises | On 96 nodes, **41,000** records/s a node. The jobs' own links filled first, servers took that queue for theirs, and some kept 2 MB/s |
| **Assume 1 Gbit/s, and lower it only if writes slow down sharply** (kept) | On 96 nodes, **84,000**. Every node's median limit was 42 MB/s |

Three versions failed for one reason: a measurement of one second, taken while 40 jobs start, was kept for minutes. The
last version measures nothing unless the assumption hurts. It is also the shortest.

Its cost is that a link of 10 Gbit/s whose writes are always slow gets a third of 1 Gbit/s. With healthy writes the limit
rises past the assumption, and the minimum share follows.

### A slow link

I had tested the last version on a slow link only in a model. On three nodes limited to 100 Mbit/s, write p99 exceeded a second in most runs. The limit grew by 25% every 50 ms,
but a write reports its latency only when it ends, about four intervals after the link fills. The ramp overshot, and estimated up to 20 MB/s for a link of 12.5. An interval in which no write
ended also counted as healthy. The ramp now grows by 7%, counts such an interval as saturated, and estimated 9 to 13 MB/s. The model has the late signal too.

| Alternating runs of 35 s; 21 to 42 ms without scans | Write p99, ms | Thousand records/s a node |
| --- | --- | --- |
| 25% | 1,434; 166; 1,606 | 14.0; 10.8; 14.8 |
| 7% | 112; 109; 116 | 10.6; 10.6; 10.8 |

Without the limit, two pairs of runs gave 98,000 and 98,000 records/s a node before, and 102,000 and 104,000 after, at the same p99. The remaining tail is the three ramps of the first 35 s. Later ones are up to 5 minutes apart.

## Adding and destroying nodes

One run at a night's ratios: 84 nodes, 5.8 million keys, 42,000 writes/s, and 40 jobs paced to 150 s, which gave 1.11 writes a key and 81
moves and splits in each scan. Twelve nodes joined after 30 s. Three machines were destroyed, 50 s apart, among them the controller's, with `dead-after` at 15 s.

No key was missed or repeated, no write failed, and 6.4 million keys were read back with linearizable histories. Jobs made 1.009 requests
a page and kept their pace throughout. At the end no partition was under-replicated, and the new nodes held 174 to 187 MiB
each, beside 174 to 191 MiB on a sample of the old ones. The slowest write took 3.3 s.

A second run, after the election changes of `failover.md`, had the same results, and its slowest write took 2.0 s. All 93 nodes ended within 5% of the mean size.

The first series with the kept pacer gave 91,500, 88,700, 87,800, 86,800 and 84,000 records/s a node on 6, 12, 24, 48 and 96 nodes, with a p99 of 29, 34, 36, 53 and 37 ms.

## Large nodes

Compactions fell behind on nodes with 18 GiB. [delta-compaction.md](delta-compaction.md) has the cause and the fix.

## The night on 402 machines

Rehearsals on 24 and 96 servers cost a quarter of the large run, and every step of it worked the first time: `cluster init` took 4 s, loading 22 million keys 21 s, checking the passes 31 s, and
reading every key 26 s. The zone had no under-replicated partition about 10 s after its reboot. The three new nodes ended with 18 replicas each, like the others. [The figures](#a-night-with-faults) are below.

600 servers with their clients would have needed about 1,850 cores. Starting them and one run with faults would have used all the machine time that was left, with none for a failure or for the unpaced run.

The benchmark's `checking the last pass of each job` showed `done=0` for 25 s of those 31, because it counts whole jobs.

### The slowest node

Unpaced, 24 nodes gave 241,000, 244,000 and 167,000 records/s a node, against 371,000 on 6. My first guess was the clients' links, but 40 hosts instead of 16 gave the lowest of those figures.
Half of the hosts received under 15 MB/s, and the others up to 104. Most servers sent 55 to 83 MB/s with at most 10 waiting pages. Four of them sent 13 to 27 MB/s, with 13 to 23% of their CPU time stolen and up to 41 waiting pages.
So the jobs had read everything else, and waited for those four. The more nodes, the slower is the slowest.

A follower can serve a page. But one with a latency of 25 ms or more counted as busy, and took over only from a leader that was 16 times slower. On these machines nearly every page takes that long.

| Factor for a busy follower; alternating on one cluster | Thousand records/s a node, on 24 nodes | On 6 of them |
| --- | --- | --- |
| 16 | 199; 201; 207 | 257 |
| **4, as for an idle one** (kept) | 262; 267; 236 | 257 |
| 2 | 248 | |

The factor of 16 kept pages off the followers' disks. Without it, `production` gave 474, 401 and 454 thousand records per CPU-second against 455, 450 and 468 at `f131ec9`, and read 0.23, 0.14 and 0.23 bytes
for each delivered against 0.13, 0.19 and 0.18. Its write p99 was 11.6, 12.5 and 10.9 ms against 15.4, 10.2 and 10.9. That comparison includes the other commits up to `57c0e3e`. Equal nodes may thus read a quarter more from
their disks, and unequal ones scan 14 to 33% faster. Real machines are unequal, and the special case is gone.

### Export

With 4 million records, 8 hosts first took 13.5 s and one host 13.2 s. The same 8 hosts needed 1.2 s for their own disks. The bucket had put 45% of the bytes on the machine of its master, and none on three others.
With volumes on all eight, 8 hosts wrote 14 million records in the same time. Four hosts are nearly as fast, so the bucket is still the limit; I had no faster one.
On their own disks, the hosts took 2.0 to 2.8 s for equal segments, and the slowest sets the time.

### CPU a write

It rises from 629 µs on 6 nodes to 740 to 790 on 24, and then stays at 790 to 830 up to 402. A node has at most about 32 peers, which fits that plateau. Two runs on 6 other machines took 1,179 and 1,248 µs.
They began 8 s after the load and wrote 75% more bytes for each write, so they may include its rewrites. I did not confirm that.

## Left alone

A node that has just started needs about 10 s to reach its link's rate on these machines, which lowers every short unpaced run.

In one 48-node run, one node's writes had a median of 38 ms and a p99 of 520 ms, while the others were normal. Its log was not kept.
The pacer lowers the minimum share only for a full link, and nothing then moved leaders away from a node that was slow but alive. `failover.md` adds that for a slow disk or CPU.

## Measurements: scale

[Measured commits](benchmark.md#measured-commits) gives the notation, and the default commit and hardware.

Servers are 2-core virtual machines in three zones, with TLS and 500 writes/s a node, and clients have 4 cores. Their network runs in tunnels on the same cores, and their processors differ.
The data is cached: 19,000 to 170,000 keys a node. [Benchmark](../../docs/benchmark.md#an-existing-cluster-and-many-client-machines) has the commands. Each figure is one run. Where no commit is named, it is `57c0e3e` or, on 6 and 24 nodes, a few commits earlier with the same choice of replicas.

### A night with faults

Forty jobs ran at a night's ratios: 1.1 writes a key and 80 moves or splits in each pass. A whole zone lost power for 10 s and rebooted, and a segmented `export` wrote to a bucket, which `verify` then read.
`dead-after` was 45 s. **No key was missed or repeated, no write failed, and no operator acted.** Every key's history was linearizable, and no partition ended under-replicated.

| Servers | 24, at `f131ec9` | 96, at `0a149ed` | 402 |
| --- | --- | --- | --- |
| Machines destroyed; added | 1; 2 | 1; 0 | 2; 3 |
| Writes/s; seconds | 12,000; 120 | 48,000; 75 | **201,000**; 180 |
| Keys; records verified, millions | 0.7; 52 | 2.7; 126 | 22; **1,305** |
| Length of a pass, against its pace, s | 62 of 60 | 62 of 60 | 124 of 120 |
| Write p99; slowest write, ms | 30; 489 | 43; 1,065 | 44; 1,475 |
| Write p99 before the scans, ms | 22 | 30 | 32 |
| Write p99 of `bareprobe`, ms | 11 | 17 | 26 |
| Server CPU a write without scans, µs | 770 | 820 | 793 |
| Cores a node; peak RSS, MiB | 0.43; 475 | 0.42; 573 | 0.44; 665 |
| Hosts of the export; its seconds | 8; 80 | 4; 52 | 4; 112 |

Without faults, 402 nodes had a write p50 of 8.7 ms and a p99 of 42 ms beside scans, and 8.4 and 38 ms without them; the probe's p50 was 4.6 ms. A write then took 826 µs.
On 6 nodes, it took 629 µs at `f131ec9`, and on other machines 1,179 and 1,248. So 402 nodes need 26 and 31% more than the best of those, against a target of 30%.

**These machines miss 10 ms,** as does `bareprobe`, which is only two round trips and a sync. 600 servers were not tried.

On 12 nodes at `2744420`, with `--memory 512MiB`, 31 minutes of overlapping faults verified 409 million records at a write p99 of 45 ms, in at most 368 MiB. The faults were a destroyed node,
rolling restarts, a zone's power loss, full disks, blocked ports and pauses. No write failed.

### On 450 one-core servers

At `8c7d3d90`, beside 225,000 writes/s, 40 unpaced jobs with 64 workers each read 13.5 million keys in 119 s, with no violation. That is **10,400 records/s a node**, and 5.3 times the hardware's limit.
With that version's default workers, which took slow pages for a queue, they read **1,240 records/s a node**. Writes alone saturate these machines: their p50 was 31 ms, and their p99 174 and 334 ms. [The journal](where-the-time-goes.md) shows where the time goes.

### Unpaced

Each run lasts 20 to 35 s. That includes about 10 s in which the measured version searched for its link's rate.

![Scans grow from 1.5 million records/s on 6 nodes to 33 million on 400](scaling.svg)

| Servers | 6 | 24 | 96, at `0a149ed` | 400 |
| --- | --- | --- | --- | --- |
| Hosts of the 40 jobs | 20 | 20 | 20 | 40 |
| Thousand records/s a node | 257 | 262; 267; 236 | 95 | 82 |
| Write p99, ms | 39 | 42; 38; 37 | 38 | 44 |
| Median MB/s into a host; with plain TCP instead | | | 166; 256 | 254; 235 |

On 400 nodes the jobs' own links are full. On 96, they are two thirds full, with a client that [waited longer for slow nodes](#the-slowest-node).

### Export from several hosts

14 million records from 24 idle nodes at `f131ec9`. A time is that of the slowest host.

| Hosts | 1 | 2 | 4 | 8 |
| --- | --- | --- | --- | --- |
| To each host's disk, with `--no-wait`, s | 16.7 | 9.2 | 5.3 | 2.8 |
| To one bucket on 8 two-core SeaweedFS machines, s | 39 | 20 | 17 | 14 |

**Missed target:** 8 hosts are 6.0 times as fast as one, and only 2.7 times with this bucket, which takes about a million records/s.

### Extrapolation to 4 billion keys

These figures are calculated for 600 nodes and a night of one hour. The [production](production-benchmark.md#measurements-production) profile shows a node's rate when its data exceeds its memory.

| | Needed | Measured |
| --- | --- | --- |
| Records/s a node | 74,000 | 82,000 on 400 nodes, with full client links |
| Records/s of each of the 40 jobs | 1.1 million | 820,000 on one host, with the default of at most 64 workers |
| Hosts of each job, with `--segment` | 2, and so up to 128 workers | |
| Bandwidth of each job; of all | 2.6; 102 Gbit/s | 287 bytes a record |
| Client cores of each job | 2.2 | 2 µs a record |
| Hosts of one export: to disks; to a bucket | 2; 4 | 840,000; 360,000 records/s on one host |
