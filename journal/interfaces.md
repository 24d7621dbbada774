# The cost of each interface, and the memory of scans

## Interfaces

`go test ./test/benchmarks -bench Interfaces -benchtime 300ms`, one run. Three nodes and the client
shared 16 CPUs of a virtual machine and one disk, without TLS. The machine's other CPUs and its disk
were busy, and waking a thread was slow: a get took 0.9 ms. Compare the columns, and treat differences
under a third as noise.

Each cell is records a second, and in parentheses the CPU time of all servers in µs a record,
background work included. Values are photo metadata. A batch has 1,000 records, or 41 of 100 KB. Pages
are read one at a time and decoded; the server ends a page at about 4 MiB for Go, and 1 MiB for gRPC
and HTTP. gRPC and HTTP go to one node. The CLI starts a process for each call.

| Values of 100 B | Go | gRPC | HTTP | CLI |
| --- | --- | --- | --- | --- |
| Get, 1 caller | 1,100 (1,200) | 770 (2,000) | 750 (1,800) | 32 (5,000) |
| Get, 64 callers | 44,000 (180) | 22,000 (330) | 26,000 (300) |  |
| Put, 1 caller | 580 (2,400) | 410 (3,900) | 390 (3,500) | 30 (10,000) |
| Put, 64 callers | 9,100 (220) | 13,000 (410) | 11,000 (510) |  |
| Batch | 100,000 (34) | 88,000 (32) | 62,000 (50) | 19,000 (33) |
| Pages of 10 | 9,900 (150) | 5,100 (320) | 4,800 (280) | 320 (1,000) |
| Pages of 100 | 87,000 (15) | 54,000 (29) | 42,000 (27) | 3,000 (100) |
| Pages of 1,000 | 350,000 (2.6) | 210,000 (6.4) | 110,000 (7.7) | 26,000 (11) |
| Pages of 10,000 | 1,200,000 (0.34) | 640,000 (1.4) | 210,000 (1.4) | 100,000 (1.5) |
| Whole scan, 8 workers | 16,000,000 (0.12) |  |  | 1,100,000 (0.23) |

| Values of 1 KB | Go | gRPC | HTTP | CLI |
| --- | --- | --- | --- | --- |
| Get, 1 caller | 1,200 (1,100) | 720 (2,100) | 680 (1,900) | 33 (9,200) |
| Get, 64 callers | 41,000 (180) | 20,000 (350) | 18,000 (350) |  |
| Put, 1 caller | 460 (2,800) | 320 (4,200) | 320 (4,000) | 31 (10,000) |
| Put, 64 callers | 10,000 (300) | 9,400 (550) | 8,600 (750) |  |
| Batch | 60,000 (74) | 35,000 (100) | 28,000 (84) | 15,000 (72) |
| Pages of 10 | 11,000 (320) | 4,900 (340) | 4,500 (300) | 300 (1,000) |
| Pages of 100 | 59,000 (21) | 30,000 (47) | 21,000 (48) | 2,900 (100) |
| Pages of 1,000 | 180,000 (3.6) | 130,000 (10) | 36,000 (17) | 15,000 (12) |
| Pages of 10,000 | 270,000 (1.6) | 110,000 (9.6) | 36,000 (13) | 28,000 (4) |
| Whole scan, 8 workers | 2,400,000 (0.71) |  |  | 200,000 (1.3) |

| Values of 100 KB | Go | gRPC | HTTP | CLI |
| --- | --- | --- | --- | --- |
| Get, 1 caller | 840 (1,500) | 440 (3,500) | 450 (3,100) | 36 (6,700) |
| Get, 64 callers | 12,000 (690) | 6,300 (1,300) | 6,400 (1,400) |  |
| Put, 1 caller | 300 (7,800) | 230 (11,000) | 230 (9,500) | 29 (22,000) |
| Put, 64 callers | 950 (6,800) | 1,600 (5,700) | 1,400 (5,600) |  |
| Batch | 1,100 (6,800) | 770 (10,000) | 340 (15,000) | 340 (5,700) |
| Pages of 10 | 2,700 (780) | 1,400 (1,000) | 340 (1,500) | 170 (2,000) |
| Pages of 100 | 2,900 (410) | 1,400 (980) | 460 (1,600) | 420 (900) |
| Pages of 1,000 | 4,300 (110) | 2,000 (630) | 480 (1,100) | 490 (230) |
| Pages of 10,000 | 4,900 (120) | 1,800 (690) | 470 (1,000) | 450 (240) |
| Whole scan, 8 workers | 25,000 (70) |  |  | 2,000 (130) |

What the table shows:

- Point calls through gRPC and HTTP cost about twice the server CPU of the Go client, for the
  gateway's extra hop. An in-process path to local replicas would help one request in N on N nodes, so
  it was not built.
- Large pages through gRPC and HTTP cost the servers 4 to 8 times as much as through Go, because the
  gateway decompresses and encodes again. HTTP's rate is lower still: the benchmark's own
  `encoding/json` decoding runs between the requests.
- A CLI call costs about 30 ms, most of it process start: `telwick version` took 29 ms on the same machine.
- A page of 10 records costs the read barrier's round trip, as a get does.

### The worst gap: a whole scan through the CLI

It ran at a twelfth of the Go client's rate, and it is the one gap in a main job that has no
alternative in the same interface. A profile gave 36% to UTF-8 checks and JSON escapes, which already
work on eight bytes at a time, and about a quarter to decompression. Seconds for 500,000 records of 1 KB
into a pipe, three alternating runs each:

| Change | 1 worker, before | After | 8 workers, before | After |
| --- | --- | --- | --- | --- |
| Write 60 KiB at a time instead of a whole page | 2.4, 2.7, 3.0 | 2.0, 2.1, 2.3 | 1.2, 1.3, 1.3 | 2.1, 2.1, 2.2 |
| Also enlarge the pipe to 1 MiB | 1.7, 1.8, 2.0 | 1.7, 1.8, 2.0 | 1.0, 1.0, 1.3 | 0.9, 1.1, 1.1 |

Small writes let the reader work while the next lines are encoded. With 8 workers they lost more than
that by passing the output's mutex between threads, so only the ordered scan keeps them. I expected the
larger pipe to help, but output to `/dev/null` took 0.9 s too, so the pipe was not the limit, and that
change was dropped. Most of the gap remains; a native export avoids it.

## Batching in the Go client

`bench nightly --profile writes --closed-loop-writers 256` with 20,000 keys for 5 s, on three one-core
nodes with 18 partitions. Thousand writes a second, two runs each:

| Requests in flight for a partition; limit for the client beyond one each | Shared disk | tmpfs |
| --- | --- | --- |
| 4; 16 (kept) | 18.4, 20.5 | 35.4, 34.8 |
| 2; 64 | 19.0, 17.6 | 34.5, 34.9 |
| 4; none | 20.6, 18.1 | 32.5, 34.0 |
| 16; none | 17.6, 16.8 | 31.4, 29.0 |

The policy matters little, because the leader combines requests into one entry as well. On the disk the
servers were a quarter idle, waiting for syncs.

## Scan memory

`go test ./test/benchmarks -bench ScanMemory -benchtime 1x`, one run, with `GOMAXPROCS=2` on each node.
Growth is the worst node's resident memory over its idle size, garbage included.

| Case | Growth, MiB | Peak granted to pages, MiB |
| --- | --- | --- |
| 40 jobs, 100,000 keys, ten passes | 7.5 | 14 |
| 40 jobs, 1,000,000 keys, one pass | 8.2 | 6 |
| 400 scanners, 200 of them stalled on page connections | 90 | 32 |
| 400 scanners, 200 of them stalled on HTTP | 116 | 13 |

Granted memory can exceed the growth, because it counts file ranges that the kernel sends. In the
stalled cases the values are incompressible, one in 1,000 has 1 MiB, and the other 200 scanners read over
500,000 records a second with at most 1.02 requests a page.

Both stalled cases are under the limit of 128 MiB and over the aim of 64 MiB. With 16 processors a node,
earlier runs grew by 90 to 104 MiB and by 168 to 229 MiB, so stalled HTTP clients exceed the limit on a
large machine. The heap profile shows page and response buffers, which `sync.Pool` keeps for each
processor and in powers of two. Bounded free lists would be the next step.

The first measurement compared plain resident sizes after a SIGKILL, and was misleading: replaying the log
left 1.1 GiB resident, in which a scan could have grown unseen. The benchmark now stops the nodes
gracefully, and subtracts the free heap.

## Client start-up

Decoding and indexing a directory of 50,000 partitions takes 0.13 to 0.15 s and 44 MB of allocations,
over half of it in protobuf decoding. Locating a key then takes 0.6 to 0.8 µs, and recording a split 80 µs
(`go test ./internal/directory -bench .`).
