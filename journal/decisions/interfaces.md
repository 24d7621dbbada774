# The cost of each interface

## Interfaces

`TMPDIR=/dev/shm go test ./test/benchmarks -bench Interfaces -benchtime 300ms`, the median of three runs. Three
nodes and the client shared 5 CPUs of a virtual machine, with data on tmpfs and without TLS. The machine's other
CPUs were busy, and waking a thread was slow. Compare the columns, and treat differences under a third as noise.

Each cell is records a second, and in parentheses the CPU time of all servers in µs a record,
background work included. Values are photo metadata. A batch has 1,000 records, or 41 of 100 KB. Pages
are read one at a time and decoded; the server ends a page at about 4 MiB for Go, and 1 MiB for gRPC
and HTTP. gRPC and HTTP go to one node. The CLI starts a process for each call.

| Values of 100 B | Go | gRPC | HTTP | CLI |
| --- | --- | --- | --- | --- |
| Get, 1 caller | 1,700 (800) | 930 (1,500) | 1,200 (1,200) | 44 (4,000) |
| Get, 64 callers | 27,000 (130) | 16,000 (210) | 16,000 (200) |  |
| Put, 1 caller | 610 (1,300) | 500 (2,000) | 550 (2,500) | 51 (3,800) |
| Put, 64 callers | 19,000 (67) | 16,000 (170) | 14,000 (190) |  |
| Batch | 140,000 (18) | 130,000 (18) | 97,000 (21) | 19,000 (27) |
| Pages of 10 | 12,000 (110) | 10,000 (140) | 9,200 (140) | 480 (500) |
| Pages of 100 | 140,000 (8.7) | 88,000 (15) | 51,000 (22) | 4,300 (54) |
| Pages of 1,000 | 490,000 (2) | 250,000 (4.6) | 140,000 (5.4) | 33,000 (9) |
| Pages of 10,000 | 1,600,000 (0.22) | 810,000 (0.84) | 250,000 (0.99) | 140,000 (1.4) |
| Whole scan, 8 workers | 18,000,000 (0.085) |  |  | 2,300,000 (0.13) |

| Values of 1 KB | Go | gRPC | HTTP | CLI |
| --- | --- | --- | --- | --- |
| Get, 1 caller | 1,700 (760) | 890 (1,500) | 850 (1,600) | 43 (4,400) |
| Get, 64 callers | 31,000 (110) | 19,000 (180) | 16,000 (200) |  |
| Put, 1 caller | 550 (1,600) | 530 (2,300) | 510 (2,200) | 42 (5,000) |
| Put, 64 callers | 23,000 (110) | 14,000 (220) | 13,000 (240) |  |
| Batch | 72,000 (43) | 58,000 (68) | 44,000 (51) | 16,000 (58) |
| Pages of 10 | 15,000 (170) | 6,200 (520) | 4,800 (240) | 410 (600) |
| Pages of 100 | 79,000 (15) | 48,000 (27) | 25,000 (32) | 3,700 (69) |
| Pages of 1,000 | 400,000 (1.9) | 170,000 (5.8) | 47,000 (6) | 22,000 (7.1) |
| Pages of 10,000 | 560,000 (0.87) | 180,000 (5.5) | 48,000 (5.6) | 39,000 (3) |
| Whole scan, 8 workers | 3,500,000 (0.41) |  |  | 600,000 (0.7) |

| Values of 100 KB | Go | gRPC | HTTP | CLI |
| --- | --- | --- | --- | --- |
| Get, 1 caller | 1,100 (1,200) | 640 (2,100) | 650 (1,900) | 44 (4,300) |
| Get, 64 callers | 12,000 (280) | 5,300 (640) | 5,900 (570) |  |
| Put, 1 caller | 810 (3,100) | 510 (3,600) | 490 (5,800) | 45 (5,300) |
| Put, 64 callers | 1,700 (2,300) | 1,400 (3,100) | 1,600 (2,700) |  |
| Batch | 1,300 (3,300) | 1,300 (2,800) | 840 (4,000) | 480 (3,200) |
| Pages of 10 | 3,800 (760) | 2,200 (580) | 560 (720) | 230 (1,100) |
| Pages of 100 | 4,100 (300) | 2,400 (540) | 610 (690) | 610 (450) |
| Pages of 1,000 | 12,000 (57) | 2,700 (440) | 630 (630) | 620 (150) |
| Pages of 10,000 | 9,500 (76) | 2,800 (440) | 640 (500) | 620 (140) |
| Whole scan, 8 workers | 42,000 (38) |  |  | 5,500 (70) |

What the table shows:

- Point calls through gRPC and HTTP cost about twice the server CPU of the Go client, for the
  gateway's extra hop. An in-process path to local replicas would help one request in N on N nodes, so
  it was not built.
- Large pages through gRPC and HTTP cost the servers 4 to 7 times as much as through Go, because the
  gateway decompresses and encodes again. HTTP's rate is lower still: the benchmark's own
  `encoding/json` decoding runs between the requests.
- A CLI call costs about 25 ms, nearly all of it process start, as `telwick version` shows. Half of that is the
  kernel's, and no package's initialization takes over 1 ms, so it was left alone.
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
change was dropped. Most of the gap remained.

The second attempt started with the escapes. Their microbenchmark had repeated one value, whose branches the
processor learned. With 1,000 photo values of about 130 quotes each, in ns a record, sorted, six alternating runs:

| Escaping | JSON values | Values without quotes |
| --- | --- | --- |
| Eight bytes at a time, with a branch at each quote | 1,668 to 1,938 | 913 to 1,109 |
| A table lookup for every byte of a block that has an escape | 850 to 1,618 | 419 to 644 |
| A bit mask of the escapes in 64 bytes (kept) | 979 to 1,183 | 426 to 581 |

Then seconds for 1,000,000 records into `wc -l`, three alternating runs. `cat` of the same lines took 1.8 s in one run.

| Change | 1 worker | 8 workers |
| --- | --- | --- |
| Before | 3.0, 3.0, 2.9 | 1.13, 1.23, 1.16 |
| The bit mask | 2.3, 2.4, 2.3 | 1.08, 1.22, 1.08 |
| Also chunks encoded in parallel, one writer, and a pipe of 1 MiB | 1.8, 2.0, 1.2 | 0.99, 0.99, 0.92 |

A writer goroutine alone gained a tenth into a pipe and nothing into `/dev/null`, because encoding was the limit.
The larger pipe alone gained about a tenth with 8 workers (1.09 to 1.39 s against 1.22 to 1.53 s) and nothing with one.
In the table's benchmark the scan went from 250,000 to 340,000 records/s to 440,000 to 620,000, a sixth of the Go
client's rate. The Go client's handler there touches no record, while the command's rate is that of the pipe.

### HTTP and gRPC

Three alternating runs each. The page figures are server µs for a record of 100 KB.

| Change | Before | After |
| --- | --- | --- |
| Base64 with vector instructions, HTTP pages | 513, 641, 691 | 434, 479, 518 |
| A gRPC write buffer of 128 KiB instead of 32 KiB | 347, 463, 489 | 322, 402, 425 |
| HTTP batches decoded as a stream with `jsontext`: records of 1 KB a second, with all other changes | 35,000, 38,000, 39,000 | 38,000, 44,000, 52,000 |

The write buffer was then halved to 64 KiB for the memory of stalled scanners, and not timed again by itself.
`telwick import` of JSON Lines is still limited by one goroutine, in which the JSON library's two passes over each
string take half of the command's CPU.

### The client's CPU in a scan

`bench nightly --profile throughput --keys 400000 --duration 8s --partial-passes` with one CPU for all jobs, three
alternating runs: 1.86, 1.82 and 1.92 µs a record with zstd blocks, and 0.76, 1.24 and 1.00 µs with MinLZ, for 6% more
wire bytes. A profile then gave 38% to decompression, 10% to the kernel's copy, about 35% to the benchmark's own
checks, and 4% to parsing and merging. Allocation did not show. No checksum is computed twice, and nothing more was changed.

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

## Client start-up

Decoding and indexing a directory of 50,000 partitions takes 0.13 to 0.15 s and 44 MB of allocations,
over half of it in protobuf decoding. Locating a key then takes 0.6 to 0.8 µs, and recording a split 80 µs
(`go test ./internal/directory -bench .`).

## Measurements: interfaces

[Measured commits](benchmark.md#measured-commits) gives the notation, and the default commit and hardware.

`go test ./test/benchmarks -bench Interfaces -benchtime 300ms`, with 3 nodes on loopback and tmpfs. Thousands of records/s, as the median of 3 runs just before `8950b98`,
through the Go client / gRPC / HTTP / the command line. Skewed data has Zipf-distributed tags, and Pareto-distributed values of 200 B to 1 MiB.

| Operation | 100 B | 1 KB | 100 KB | Skewed |
| --- | --- | --- | --- | --- |
| Get | 1.9 / 1.2 / 1.2 / 0.04 | 2.1 / 1.2 / 1.2 / 0.04 | 1.6 / 0.79 / 0.86 / 0.04 | 1.8 / 1.0 / 1.1 / 0.04 |
| Put | 1.7 / 0.73 / 0.98 / 0.04 | 1.8 / 0.79 / 0.99 / 0.04 | 0.87 / 0.54 / 0.74 / 0.04 | 1.7 / 0.81 / 0.95 / 0.04 |
| Put, 64 callers | 37 / 18 / 21 / – | 34 / 20 / 21 / – | 3.3 / 1.4 / 2.0 / – | 32 / 18 / 22 / – |
| Batch, just after those puts | 180 / 140 / 120 / 19 | 22 / 22 / 19 / 10 | 0.24 / 0.23 / 0.21 / 0.17 | 17 / 17 / 16 / 6.4 |
| Pages of 10 | 16 / 8.8 / 8.2 / 0.42 | 16 / 8.4 / 6.7 / 0.38 | 4.3 / 2.7 / 0.59 / 0.22 | 16 / 8.7 / 7.4 / 0.41 |
| Pages of 10,000 | 2,700 / 990 / 260 / 130 | 590 / 220 / 52 / 39 | 12 / 3.3 / 0.62 / 0.60 | 370 / 160 / 40 / 26 |
| Whole scan | 25,000 / – / – / 2,500 | 3,500 / – / – / 430 | 56 / – / – / 7.3 | 1,600 / – / – / 500 |

The runs alternated with those of `195fd36`. Over all 144 cases, the geometric mean of the ratios is 0.98 / 0.94 / 1.21 / 0.98.
HTTP pages of 100 or more records of 1 KB are 1.7 to 2 times as fast. A batch yields to recent single writes; `-bench 'Interfaces//^batch$'` measures it alone.

The table's puts precede `680b441`, which stopped delaying sequential callers behind a gateway. These figures are of a development build that includes it. They are thousands of calls/s with values of 1 KB, as the median and range of
5 alternating runs of `-bench 'Interfaces/1KB/(put|get=64)/(go|grpc|http)' -benchtime 500ms`, on an otherwise idle machine with 32 AMD EPYC cores.

| Calls | Go | At `195fd36` | gRPC | At `195fd36` | HTTP | At `195fd36` |
| --- | --- | --- | --- | --- | --- | --- |
| Put | 1.73 (1.66–1.96) | 1.78 (1.68–1.84) | 1.06 (1.00–1.11) | 1.08 (0.97–1.17) | 1.20 (1.09–1.23) | 1.12 (1.06–1.20) |
| Put, 64 callers | 29.7 (28.7–32.4) | 28.7 (23.7–31.7) | 20.3 (18.4–21.0) | 19.5 (18.2–20.8) | 20.0 (19.3–21.1) | 20.5 (19.0–20.7) |
| Get, 64 callers | **43.4** (43.0–43.7) | 46.4 (43.8–48.1) | 25.3 (25.1–26.2) | 25.4 (25.0–26.1) | **26.5** (25.9–27.6) | 28.2 (26.6–28.8) |

**Missed target:** on that machine, gets from 64 callers are 6% slower than at `195fd36` through Go and HTTP. With everything on 6 CPUs they are as fast.
