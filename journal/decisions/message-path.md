# The cost of a write's messages

## Problem

Framing, protobuf, Raft and the log's buffer were 18% of the servers' CPU in `night`. The aim was a steady write without allocation or
reflection in those parts, and a third less work for each message. **That aim is missed:** most allocations are inside the Raft library.

## Method

`go test ./test/benchmarks -bench SteadyWrites -benchtime 1x` puts 1,500 records a second on three nodes, and divides the servers' own
counters by the writes. `TELWICK_BINARY` selects the servers. The counts depend on how many writes share a Raft entry and a sync, so they vary with the load.

The first version inserted new keys. Training the first symbol tables was then 40% of the sampled allocations, and with 1,000 keys it still ran.
It is not part of a steady write, so the benchmark overwrites 60 keys.

The profile of that first version showed:

- **The log's batch buffer was never reused.** `data, spare = spare[last], slices.Delete(spare, last, last+1)` calls `Delete`, which clears the
  element, before it reads the element. Each batch grew a new buffer and grew it again for its padding: 18% of all allocated bytes. `195fd36` has the same fault.
  No other assignment in the tree has this form.
- The Raft library made about two thirds of the sampled allocations outside rewrites. The sampler misses most allocations under 16 bytes, such as
  the library's pointer fields, so its true share is higher.
- The protobuf library took under 5% of the CPU, including its allocations, its copies and Raft's own calls.

## Kept

Each row includes those above it. Three alternating runs of 6 s, on 32 shared cores at a load average of 26 to 40.

| Change | Commit | Allocations a write | KB a write | CPU µs a write |
| --- | --- | --- | --- | --- |
| None | `20bca93` | 156; 179; 167 | 25.4; 27.2; 26.2 | 602; 745; 766 |
| Reuse the log's buffers | `6933121` | 162; 174; 173 | 16.9; 17.6; 17.3 | 719; 773; 730 |
| Decode a request in 2 allocations and a command in 1, instead of 5 each | `a5b85cc` | 161; 159; 161 | 17.4; 17.1; 17.3 | 718; 768; 667 |
| Copy a Raft frame only from its first byte string on; one allocation for a single entry | `3a5857c` | 140; 152; 157 | 16.4; 16.9; 17.3 | 581; 721; 610 |
| Build the response and its watermark only on the leader | `80fcb96` | 156; 152; 154 | 16.9; 16.6; 17.0 | 727; 764; 663 |

These runs resolve only the first change's bytes and the total count. By the code, the last three remove 11, about 2, and 4 allocations of an unbatched write.
No encoded byte changes, on the wire or on disk.

Their effect on `night` was measured only [together with other changes](write-policy.md#the-effect-on-night).

## Rejected

**Generated codecs (vtprotobuf 0.6.2).** They would replace the hand-written command decoder. For one put of 1 KB, in a loop with warm caches, at `46f84c0`:

| Nanoseconds; allocations | Before | Generated |
| --- | --- | --- |
| Decode a request | 647; 594; 754. 5 | 498; 396; 372. 5 |
| Encode a command | 511; 515; 507. 1 | 279; 293; 281. 1 |
| Decode a command, on each follower | 303; 307; 306. 5 | 242; 250; 237. 5 |
| Encode a response | 159; 157; 161. 0 | 30; 31; 31. 0 |

That is 0.7 µs of a write's 570, and some multiple of it with cold caches. It removes no allocation, adds 41,000 generated lines, and raises the
version of gRPC. Its decoder also accepts a string that is not UTF-8, so a lock's job name could enter the log and fail to decode on a follower.

**Hand-written encoders for the command and the response.** Not built: the table bounds their gain at 0.4 µs. Those two still use the protobuf library's tables.

**Pooling Raft's messages and entries.** Raft retains them, and gives no signal when it is done.

## What remains

The library allocates each field of each message separately, copies each proposal, and builds a storage message and a response for each append
and each apply. After each commit it builds an empty append for each follower, which the group then mostly discards. Removing those needs a fork of
the library, or leaving its asynchronous storage interface. Neither was tried.

Outside it, a write still takes an estimated 25 allocations: its pending state and closures, the command, the response, and each received message and its slice of envelopes.
