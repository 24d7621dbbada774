# A framed protocol beside gRPC

## Problem

A replicated write costs a node two to four small messages, and with 32 peers they hardly batch.
Before any Raft work, 1,500 unbatched durable writes a second took 63-74% of a core over unary gRPC
and 41-47% over plain TCP. The budget for the whole write path is about 100 µs a write on each node,
so the cost of one message, at a rate where the process sleeps between messages, decides the design.

## Measurements

`BenchmarkRoundTrip` in `internal/transport` sends a 1 KB append and its response over loopback, with
both nodes in one process. Each row removes one technique. Three runs each, on a shared virtual machine.

- Busy: back to back on one core, `GOMAXPROCS=1`; elapsed time.
- Paced: a 1 ms sleep before each round trip, on one core with `GOMAXPROCS=4`; user and kernel time,
  including the sleep's own timer.

| Variant | Busy, µs | Paced, µs of CPU |
| --- | --- | --- |
| As built | 26, 26, 28 | 186, 195, 223 |
| Read until `EAGAIN`, as `net.Conn` does | 29, 29, 30 | 198, 204, 222 |
| `syscall.Syscall6` instead of `RawSyscall6` | 21, 26, 28 | 267, 273, 292 |
| A goroutine writes, through `net.Conn` | 28, 28, 30 | 279, 287, 333 |

The busy benchmark misleads: it shows no gain from raw system calls, and nearly had them removed. At
a realistic rate they save 30%, presumably because the runtime wakes its monitor thread at the first
ordinary system call after an idle period. Skipping the `EAGAIN` read saves about 3 µs, which the paced
runs do not resolve. The last row also makes ordinary system calls, so inline writes alone gain little.

| Encode and decode an append of one 1 KB entry | µs | Allocations |
| --- | --- | --- |
| `raftpb` through protobuf | 3.3-3.5 | 18 |
| Field by field, with entries that alias the frame | 1.9-2.2 | 5 |

A call with a 1 KB request and response takes 25-28 µs in plaintext and 35 µs under TLS (`BenchmarkCall`, one core).

## Decisions

- **One read per burst.** A short read proves that the socket is empty. The loop has to stay inside one
  `RawConn.Read`, because a new one discards a readiness event that arrived in between. TLS works under
  it, since `crypto/tls` resumes a record after a temporary error. The price: an end of stream that
  arrives together with the last bytes is noticed at the next write, which heartbeats and pings bound.
- **`Close` only moves the deadline** while that loop runs. Closing the descriptor waits for the frame
  handler, which may be waiting for the event loop that called `Close`.
- **One connection for both directions of a pair.** With one for each direction, no reply would carry
  the TCP acknowledgement of its request. Not measured. Simultaneous dials keep both connections: closing
  one would look like a peer failure and start elections.
- **Pings, not `TCP_USER_TIMEOUT`,** find half-dead connections. They also find a stopped process,
  whose kernel still acknowledges, and they work on the simulated network.
- **Fragments of 32 KiB with `TCP_NOTSENT_LOWAT`** instead of a second connection for large entries,
  which would reorder one partition's messages and double the connections.

## Checksums (version 2)

Without TLS, one flipped bit in a page's `next` ended a scan early, and one in a put was acknowledged.

- **Two CRC-32C values a frame.** With one, a flipped size makes the reader wait, or allocate, before it can check anything.
- **Frames are always built in version 2,** and compacted for a peer of version 1, because they are queued before the handshake ends.
- **The handshake's checksums are an unknown protobuf field to version 1.** A handshake without them must claim version 1 and have no unknown field, so one flip cannot downgrade it.
- **A skipped large request is refused only after its checksum.** A flipped call ID would tell another write that it had no effect.
- **Snapshot bytes are framed too.** They have checksums, but a flipped size waited for the idle timeout.
- **Page bodies stay unframed,** for `sendfile`. The header's checksum covers the body's own, the bounds and the request's filters.

CPU of a 1 KB round trip, in three alternating runs of 100,000 on a loaded machine: a call took 17.5, 17.4 and 19.1 µs before, and 18.3, 20.6 and 19.9 after;
a Raft append 16.8, 16.9 and 18.0, and then 17.0, 18.2 and 17.2. The later figures also include the connection limits, and the removal of Reno on loopback.
