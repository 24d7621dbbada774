# Making `--memory` a bound

All runs had three nodes and the clients on 5 CPUs of a busy virtual machine, with data on tmpfs. A figure is one
run unless several are given.

## Scan memory

`go test ./test/benchmarks -bench Stalled -benchtime 1x -node-processors 32` sends 400 scanners to one node through
one interface, and 200 of them never read. The first record has 1 MiB, so each stalled scanner holds the most that
it can. The figure is the growth of resident memory in MiB, garbage and cache fill included, with `--memory 4GiB`.

An earlier version spread the scanners over three nodes and subtracted the free heap from the peak. It reported 90
and 116 MiB with 2 processors, and understated the problem. Forty jobs that do read grew a node by 8 MiB in that
version, with 100,000 keys as with 1,000,000.

| Change, in order | Page connections | gRPC | HTTP |
| --- | --- | --- | --- |
| Before | 248 | 466 | 251 |
| Bounded free lists for rows, client pages and responses | 158 | 172 | 121 |
| The same for block readers; a lease covers a page and its encoding; 24 MiB | 100 | 153 | 86 |
| Revocable gRPC buffers; 32 MiB | | 112 | 97 |
| A heap ballast of 32 MiB, added for write latency | 140 | 145 | 134 |
| A least headroom for the collector instead | 100 | 132 | 112 |
| A gateway budget of 24 MiB | 104 | 121 | 99 |
| A gRPC write buffer of 64 KiB | | 113, 113 | |
| The final code with `--memory 128MiB` and 2 processors | 29 | 46 | 40 |

- `sync.Pool` keeps one private buffer for each processor, and its contents count as live, which the collector doubles.
- After an abort, gRPC's responses stayed reachable for about 5 s, so the live heap rose by a whole budget every
  second. The likely holders are stopped timers that refer to the closed connection. The codec now hands gRPC a buffer
  whose data can be taken away once the connection is closed.
- The live heap of the whole process peaks at 43 to 54 MiB. The aim of 64 MiB of resident growth is missed on a
  large node, because the collector's headroom doubles that.

Every live scanner progressed in each run. The weak case is HTTP: a stalled page of 1.4 MiB is dropped after a second,
so 200 of them take 12 s to clear with 24 MiB and 40 s with 8 MiB. With 128 MiB the others read only 3,600 records/s
during the 30 s run. A shorter timeout was not tried, because it would drop live readers on a slow link.

## Overload

`go test ./test/benchmarks -bench MemoryUnderOverload -benchtime 1x -node-memory 128MiB` reports the worst node's peak
resident size in MiB, of which 38 MiB are pages of the executable. Cells are Go, gRPC and HTTP. A dash means that no
call finished within the run's 8 s: twenty Go batches share the cluster, while the gateway runs them in turn.

| Load | Before, 128 MiB | After, 128 MiB | After, 256 MiB |
| --- | --- | --- | --- |
| 20 batches of 16 values of 1 MiB | –, 254, 174 | –, 148, 146 | 211, 200, 192 |
| 20 batches of 10,000 mutations and 16 MiB | –, 234, 168 | –, 129, 136 | 213, 219, 204 |
| 50 batches of 4 KiB keys | 281, 171, 137 | 126, 110, 111 | 208, 198, 177 |
| 500 puts of 1 MiB | 331, 941, 215 | 153, 140, 164 | 225, 215, 217 |
| 500 gets of 1 MiB | 256, 422, 441 | 116, 125, 108 | 167, 220, 163 |
| 500 pages of 1 MiB | 124, 131, 121 | 105, 109, 110 | 130, 176, 148 |
| 4,000 connections | 160, 259, 212 | 110, 104, 108 | 157, 166, 153 |

| Cause | Change |
| --- | --- |
| gRPC shows a request's size only after buffering it | The handler reads the message header from the transport stream, waits for memory, and then reads the message. The stream window is 64 KiB |
| A value's size is unknown until it arrives | The gateway reserves memory on arrival, or drops the value, waits and reads it again |
| One read barrier released hundreds of gets | A bound on the gets that read storage |
| Each connection could hold 32 MiB of responses, and any number could be receiving a large request | Two budgets for the whole server |
| Pending writes and the unsynced log had fixed sizes | Both follow `--memory` |
| glibc kept freed memtables and cache blocks | One arena and a fixed mapping threshold. Three alternating runs of HTTP batches at 256 MiB: 250, 260, 247 before; 211, 198, 200 after. Batches of 1 KB records ran at the same rate |
| The Raft log rewrote the tails of lagging followers | See [the log rewrite](log-rewrite-collapse.md) |

## What failed

- The first count of unsent responses ended only at a connection's next write, so idle connections kept the budget. A test found it.
- Dropping one value at a time made the gateway read, and drop, all the values of a combined request: 31 gRPC gets
  succeeded in 8 s. It now fails the rest of such a request unread.
- At 128 MiB, large writes still exceed the bound by up to 28%. The live heap is then 40 of the 56 MiB that Go may use,
  largely working copies of 1 MiB values in Pebble's table writers and in the log, and the collector runs continuously.
- A Go client that is refused sends its whole request again. With 500 puts of 1 MiB at 128 MiB, 62 succeeded in 8 s,
  against about 200 through the gateway, which queues them.

## The minimum

Making 128 MiB hold would need smaller working copies inside Pebble, or a smaller largest value, for a size at which the executable alone takes
30%. The minimum became 256 MiB instead. With `-node-memory 256MiB -node-cgroups`, which kills a node beyond that size, the release build (no cgo)
peaked at 171 to 241 MiB over 20 of the loads above, and no node was killed. A later run of all 21 with the cgo build peaked at 129 to 230 MiB.

## Callers that disconnect

Puts of 1 MiB over HTTP once peaked at 270 MiB, and usually at 200. Three benchmarks side by side with `-node-processors 32` reproduce it: 241 to 428 MiB in nine runs.
I first suspected Pebble's memory outside the heap. The collector's trace showed instead that the heap grew only in the last second, when all callers disconnect.

Each waiting request then got its lease, read its body from the socket, was encoded into a connection's buffer, saw the cancellation and released the lease. The buffers take
32 MiB each, and are copied as they grow. A write with a lease now continues for up to a second without its caller. Six runs of the same kind peaked at 204 to 214 MiB.

With 32 processors, the same puts from a Go client peaked at 383 and 390 MiB, against about 200 with 2. The node decodes each request before it refuses it, which allocates faster than the collector frees.
Refusing large requests unread for 20 ms after a refusal gave 244 to 297 MiB and only 27 to 104 successful puts, and was not kept.
One run each with 2, 4, 8 and 32 processors gave 200, 205, 205 and 368 MiB, and 121, 164, 196 and 183 puts. A node now uses at most one processor for each 32 MiB.

## The collector's headroom

At 5,000 writes/s, 56 MiB of headroom meant 0.8 to 1.6 collections a second, with mark phases of 13 to 29 ms. In a prototype, the write p99 without collections was 7.0 instead of 11.9 ms.
The headroom first became a quarter of `--memory`. A night's load then held 570 MiB, and a killed node was noticed after 240 ms instead of 50, because Linux frees a process's memory before it closes its sockets, at about 0.2 ms for each MiB.
The headroom is now the allocation of 8 s, up to that quarter.

## Measurements: memory

[Measured commits](benchmark.md#measured-commits) gives the notation, and the default commit and hardware.

`go test ./test/benchmarks -bench 'ManyClients|UnderOverload|UnreadResponses' -benchtime 1x -cpu 3 -node-memory 256MiB -node-processors 32`, at `f1d13fd`, on 32 shared cores,
one run each. At that `--memory`, a node uses 8 processors. A node admits 1,024 Go clients. Peak RSS is `VmHWM`.

| Measure | Result |
| --- | --- |
| Puts/s of 1,000 clients; of 3,000 | 23,400; 39,800 |
| The same with TLS | 49,600; 25,400 |
| Slowest `cluster status`; peak RSS, in those runs | 0.11 s; 219 to 235 MiB |
| Peak RSS under 21 kinds of overload | 148 to 227 MiB |
| Peak RSS with 200 connections that never read, with `-node-processors 1`, as of `5c8f01c` | 135 MiB |
