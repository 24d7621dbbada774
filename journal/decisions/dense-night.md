# The night on a fifth of the machines

The goal was 120,000 records per server CPU-second in `dense`, with the worst node's write p99 within 10 ms. The latency is met and the CPU is not:
[the section below](#measurements-dense) has the figures. This entry covers the whole node. The store's part is in [encoded-rows.md](encoded-rows.md) and
[rewrite-policy.md](rewrite-policy.md), and the partitions' in [partition-size.md](partition-size.md).

## Two errors of measurement

**The kernel counted 9 to 14 KB for each write, and the disk 3.8.** `write_bytes` grows by a whole folio whenever a part of it becomes dirty, which fits
about 200 KB for each sync of the log. The report now has the servers' own count of written bytes, which was 3.8 KB in the same run.

**Eight vCPUs cannot measure this profile's latency.** The writer and the jobs get one each, and the writer was up to 140 ms late at p99.9. A machine that is
busy with other work also flatters the CPU figure: 104,000 to 117,000 there, against 79,000 to 96,000 on a quiet one, probably because no core has to wake from a halt.

## Latency: two queues that no leader sees

With the new store, on a quiet host, clients saw a p99 of 13.8, 13.2 and 13.1 ms, while under 0.6% of the writes took over 7.5 ms on the one leader that was sampled.

**The client.** Independent callers had 8 requests a node. At 2,500 writes/s and 3.3 ms, that is the mean number in flight, so writes often waited for their partition's
previous request. The limit is now 48. On virtual time, with a server that takes 5 ms, the slowest write fell from 12 ms to under 7.5.

**The link.** Sampling the shaper's queue showed a p99 that rose from 1 to 5 ms within a minute, at a quarter of the link's rate. A burst of 25 ms raises the limit,
but a queue is confirmed only by ten delayed probes in a row, which take 50 ms. The model had only steady or evenly spaced pages. With random bursts it shows that the limit never stops rising.
Cells are the queue's p99 in ms from the second to the sixth minute, by the mean size of a burst.

| Variant | 0.4 MB | 0.8 MB | 2 MB | 8 MB | Verdict |
| --- | --- | --- | --- | --- | --- |
| Before | 17 | 34 | 86 | 350 | |
| Probes every 5 ms within a burst | | 34 | 86 | 1.2 | No |
| No growth in a burst's first interval | 6.2 | 24 | 1.3 | 215 | No |
| Delayed probes in that interval lower the limit by 3% | 2.6 | 1.8 | 1.5 | 0.9 | No: 6 to 8 tests with noise failed on each seed |
| **Probes every 5 ms, and growth in that interval only after an undelayed one** | 9.0 | 1.5 | 1.1 | 1.1 | Kept |

The tests with noise depend on their seed: on 8 seeds, 4 failed before and 6 after, none of them on the default one. Two close variants, which counted learned noise as no delay, failed on the default seed.

On real processes, on a loaded machine, the queue's p99 after a minute was 2.2, 4.3 and 5.4 ms on the three nodes before, and 1.3, 2.3 and 3.4 after. One node still reached 4.6 ms after 100 s,
and on the quiet host the limit still stood at 129 to 134 MB/s on a link of 125. So the rule slows the rise on a real link, and I have not shown that it ends it.

Both changes are in the final runs, whose p99 is 8.3 to 9.0 ms. They were not timed apart on a quiet host.

## CPU: what did not help

One node takes 0.95 to 1.07 cores, and 120,000 needs 0.77. Without scans it takes 0.74 to 0.81, and with twice the writes only 1.1 to 1.2 (on tmpfs), so much of the cost is for each
packet and wakeup. One profile on 8 vCPUs, with the kernel:

| Part | Share, % |
| --- | --- |
| The event loop, with its sends | 31 |
| Pages and the reading of client and peer connections | 21 |
| The runtime's scheduler and poller | 14 |
| The log's sync | 9 |
| Encoding rows; rewrites; Pebble's flushes and compactions | 6; 5; 4 |
| Soft interrupts, which are inside the other rows | 19 |

| Attempt | CPU | Write p99 | Verdict |
| --- | --- | --- | --- |
| The loop takes client writes every 0.7; 1.5; 2.5 ms | 0; −2; −11% | 0.1; 0.8; 1.5 ms more on the leader | No: the gain needs all of the latency that is left |
| A sync starts early at 96 entries instead of 12 | +2% | 0.8 ms more | No |
| 256 MiB of garbage between collections instead of 90 | 85, 93 and 93 thousand against 79, 88 and 96 | 11.9, 13.0 and 12.9 against 13.8, 13.2 and 13.1 | No: 170 MiB more for no clear gain |
| `GOMAXPROCS=1`, one run | 95 thousand against 78 and 91 | Not measurable there | Open: [one processor](single-processor.md) ends at 0.6 of a core |

The first two switched at random every 0.5 s within one run of 90 s, and are means of three nodes; the longest wait includes the second change. **My wrong guess** was that fewer rounds mean fewer wakeups.
A node made about 8,000 context switches a second in every mode.

## The hour

A rehearsal on five 2-vCPU machines was exact, with no failed write, but the network's tunnels took about a third of their CPU time, and after the loss of one the scans fell behind. The
measured hour therefore gave each machine a third vCPU. Before the loss, every node held its rates, with 4.5 to 5.6 GB of recent writes.

**The repair overloaded the slowest machine.** The empty replacement took two moves at a time, so the planner gave the others to the survivors. One of them, whose host was slower, went from 21 to 24 replicas.
Its one background worker was always busy, but got only 0.43 of a core, of which rewrites had 0.07. Its recent writes grew from 5 to 13.8 GB, and its free space fell to 2 GB.
A second node reached 9.6 GB, and was recovering at the end. No write was throttled.

The two snapshots to and from that node took 18 and 27 minutes, where those between other nodes took up to about a minute. A profile found them sending and applying delta rows one by one, which [long-moves.md](long-moves.md) has since replaced.
[late-rewrites.md](late-rewrites.md) covers three further causes: the planner ignored the node's backlog, it started a balancing move from the node during a repair, and one worker was too little for its rewrites.

A scanner now has at most 4 passes in flight for each writer, because all 40 of an hour would not have fitted its memory twice. A writer checked 0.9 million records/s, which is 30 minutes for this hour, and is now [faster](benchmark.md#checking-a-long-run).

## The second hour

The hour was repeated at `89cd888`, with those fixes; [the section below](#an-hour-on-separate-machines) has its figures. They are one run each on different hosts, so the table does not show what any one fix gains.

| | First, at `4623a9c` | Second |
| --- | --- | --- |
| Repair | 20 replicas in 33 minutes, 18 of them in 6 | 37 replicas, of about the same total size, in 11 minutes |
| Most recent writes on a node, GB | 13.8, and growing | 6.4 |
| Write p99 at the leaders before the loss, ms | 10 to 18 | 20 to 50, and 100 to 250 on one |
| `bareprobe` p50; p99, ms | 4.8; 12.7 and 4.0; 11.6 | 8.2 to 9.9; 27 to 41 |
| RSS, MiB | 1,057, sampled | 1,772, the high-water mark |
| Check of the passes | Not completed | No violation, in 6.5 minutes on 4 vCPUs |

The second run had the profile's move or split every 30 s, so 36 partitions became 99, and nodes installed 128 snapshots. I did not find why RSS was higher; this build had no cgo.

**A slow machine no longer fell behind.** One server lost up to 65% of its two cores to the hypervisor, from 6 minutes before the loss until 3 after it. Its recent writes rose from 4.1 to 6.4 GB, and were back at 4.0 GB 14 minutes after the loss.
The planner gave it no repair. Its pages paid: it served 9,000 to 40,000 records/s, and the other nodes made up the rest. Two nodes throttled writes, for 7 and 4 s, both in the first 4 minutes, while the backlog of the ageing drained.
Those minutes also account for most of the 2% that the scans lack.

**The latency says little about the store.** The writer's p99 of 440 ms is far above any leader's. It sent four times the rate that the benchmark's page allows four cores, so it probably caused much of that. Its lateness is only in the report, which was never printed.
Three runs of `bareprobe` before the hour overlapped the machines' setup or the load, and gave 21; 73, 16; 48 and 11; 27 ms. Those after it ran beside idle rewrites.

**The final read was not completed.** I estimated 10 minutes or more for point reads of 77 million keys, so `--final-scan` now reads them in one scan, which took 80 s. **My wrong guess** was that the checks after it would take 6 minutes, from a run with 500,000 keys.
They ran at 93,000 keys/s, which is 14 minutes, with a heap at its `GOMEMLIMIT` of 14 GiB. At 30%, the writer filled its machine's 16 GiB and stalled for 9 minutes. That began seconds after I had removed the servers, which it no longer needed, and I do not know whether that was the cause.
The machines' time ended at 44%. Violations appear only at the end, so that part has no result. A repetition should give the writer 8 vCPUs and 32 GiB.

**The load provokes needless work.** Within its first minute, the nodes went from about 19 replicas each to between 10 and 27. One node then throttled writes for 2 minutes, and up to 16 partitions were under-replicated. All had recovered when the load ended.

## Peers

On 8 vCPUs with 1 million cached records, one run each. The disk read ahead 8 MiB, which could not be changed there.

| System | Writes/s a node | Write p99, ms | Share of the scan rate |
| --- | --- | --- | --- |
| Valkey, a shard for each server | 2,500; 1,000; 500† | 25; 12.5; 34 | 5; 16; 92% |
| Valkey | 1,000† | 37 | 81% |
| PostgreSQL | 1,000†; 500† | 358; 1,729 | 97; 100% |
| MongoDB, snappy | 1,000†, of which it completed half | 18,000 | 95% |

† marks a host that was not quiet. No peer was within 10 ms, so none has a highest rate, and the ratio is not established. I did not find why sharded Valkey scanned so slowly.

## Measurements: dense

[Measured commits](benchmark.md#measured-commits) gives the notation, and the default commit and hardware.

At 5,000 writes/s a node, with a million cached keys and 128 writing clients, `cdcb6e27` gave 164; 161; 148† thousand records per CPU-second. **Missed target:** the worst node's write p99 was 15.4; 9.7; 15.1† ms.
[The journal](where-the-write-time-goes.md) has the command. The rest of this section precedes release 0.3.0.

`dense` runs a night on a fifth of the machines: 2,500 writes/s and 92,500 scanned records/s on each two-core node. These runs have 3 million keys instead of its 20 million, and 1.3 times as much data as page cache.
The versions alternated on a quiet guest with 32 vCPUs, where each shared a disk with its other row. Both had the client of `0144539`, and `257cde2` had `--age-share 0.085`.

```sh
sudo telwick bench nightly --profile dense --keys 3000000 --memory-limit 1152MiB --server-argument=--memory=2GiB \
    --warm-up-duration 4s --write-only-duration 0s --settle-timeout 40s    # --write-rate 10500 is 3,500 a node
```

| Servers | Writes/s a node | Thousand records per server CPU-second | Worst node's write p99, ms | KB written for a write on a replica |
| --- | --- | --- | --- | --- |
| `0144539` | 2,500 | **91; 86; 96** | 8.3; 9.0; 8.5 | 2.7; 2.7; 2.7 |
| | 3,500 | 100; 97; 105 | **12.5†; 11.2; 12.7** | 2.4; 2.3; 2.4 |
| `257cde2` | 2,500 | 86; 90; 83 | 14.7; 10.9; 10.4 | 3.4; 3.4; 3.4 |
| | 1,500 | 75; 78; 71 | 7.2; 7.0; 7.2 | 4.3; 4.4; 4.4 |

In one run of 5 minutes each on a loaded guest, the store took 1.38 times its loaded size and at most 1.51, against 1.51 and 1.73 for `257cde2`. [Storage](rewrite-policy.md#measurements-storage) has larger stores.

**Missed targets:** 120,000 records per CPU-second, and 5,000 writes/s a node within 10 ms. No peer was within 10 ms at any [rate that was tried](#peers), on a noisier guest.

### An hour on separate machines

Five servers at `89cd888` held 70 million keys, which is 42 million records each and 60 to 86% of their disks. Each had two cores and 4 GiB of a 3-vCPU machine, whose network runs in tunnels, and `--memory 2GiB`.
After 30 minutes one machine was destroyed, and 76 s later an empty server took its address. This is one run with TLS, on hosts that were not quiet: 21% was stolen from one server, 2 to 6% from the others, and 8% from the writer.

```sh
telwick bench nightly --profile dense --keys 70000000 --write-rate 12500 --duration 1h --settle-timeout 20s --write-only-duration 0 \
    --external-faults --final-scan --endpoints db1:7400 --certs-dir certs --writers client1:7600 --scanners client2:7600
```

| Measure | Result |
| --- | --- |
| Records scanned and checked against the history; violations | 1,633 million, or 98% of the paced rate; 0 |
| Writes; those that failed or have an unknown outcome | 45 million; 0 |
| Repair of 37 replicas, from the replacement's start; from the loss | 9.7; 10.9 minutes |
| A node's recent writes, in GB: at the start; the most; at the end | 3.8 to 5.1; 6.4; 4.7 to 5.7 |
| Write p50; p99 at the writer, with the loss, ms | **17; 440** |
| Write p99 at the leaders, by histogram bucket, ms | **20 to 50**, and **50 to 100** on the server with 21% stolen |
| `bareprobe` at that rate, three times just after the hour: p50, ms | 8.2; 9.9; 9.0 |
| Its p99, ms | 37; 41; 27 |
| Cores a node; peak RSS, MiB | 0.95 to 1.14; 1,772 |

**Missed targets:** write p99 is far above 10 ms, which `bareprobe` also exceeded. The final read and its linearizability check were stopped at 44% of the keys, and gave no result:
the writer's 4 vCPUs and 16 GiB are too little for them. [The journal](#the-second-hour) has the details.
