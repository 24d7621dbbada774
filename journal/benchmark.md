# Checking every record at millions of records a second

## Problem

The benchmark's figure counts only verified records, and a tuned node delivers millions a second. A run of 60 s is then hundreds of passes over a million keys. The check must be exact, cost far less than decoding a record (about 1 µs), keep no pass in memory, not delay the open-loop writer, and spread over many machines.

## Verifying a value

| Option | Cost a record | Verdict |
| --- | --- | --- |
| Generate the value again and compare | 1.7 µs to generate (measured) | More than the scan itself |
| A table of hashes by key and revision | Not built: a hash plus a cache miss | Every scanning machine needs every writer's table |
| **The value carries its index, revision and checksum** | 65 ns with parsing the key (measured) | No shared state |

The checksum replaces 8 of the 32 random bytes of the record's `sha256` field, so size and compressibility are unchanged. The order check, the bitmap and the list of rewritten records bring the scanner's part to 0.14–0.20 µs, and the writer's part is 0.05 µs with one key in 20 rewritten (`BenchmarkVerifyPass`, on a busy machine). My first version of that benchmark read 0.3–0.4 µs: its records were scattered over the heap, unlike those of a decoded page.

## Where the history lives

These were compared on paper, for 600 nodes, 36 million writes and 40 client machines.

| Option | Problem |
| --- | --- |
| Keep every pass, and check at the end | Memory grows with run length: gigabytes for a fault run of 30 minutes |
| Send the history to every scanner through the coordinator | About 36 GB through one link |
| Scanners fetch the history from each writer | Every scanner holds all of it, over 1 GB, and must wait until it is complete up to the pass's end |
| **Send each pass to the writers that own its keys** | Chosen. A pass is a bitmap, the pages' bounds and times, and the records whose revision is not 0 |

The owner can check a pass at once, because a write still in flight is equivalent to one with an unknown outcome: it ends after the page did. The local run uses the same two kinds of worker process, so there is one code path, and the writer has its own CPUs.

Clocks are not synchronized. A scanner bounds each writer's offset by round trips and widens the page's window by the uncertainty plus 0.05% of its age. A widened window cannot cause a false alarm. It can hide a record that is stale by less than the widening: 2 ms for a page 4 s old, 30 ms for one 60 s old. Point reads use the writer's own clock and have no such margin.

## Linearizability with a hot key

A plain register model makes Porcupine exponential in the number of overlapping operations, and an outage of a few seconds overlaps hundreds on the busiest key. Three facts cut the search without changing its result:

- Versions increase, so the puts with known versions have one possible order.
- Values are unique, so every read of a value precedes the next write.
- A put with an unknown outcome either was read, and then took effect before that read ended, or matters only to a later conditional write.

Histories are also cut at puts that overlap nothing, since the search's memory is quadratic in their length. A timeout fails the run as `undecided`.

### Writes of unknown outcome

That version ended a fault run on separate machines as `undecided`, on a key with only 203 operations. An unread write of unknown outcome never ends, so it prevented every later
cut, and each one doubled the search. The model was also too lenient: after such a put, it accepted a swap of any version.

| Option | Outcome |
| --- | --- |
| End an unknown write after 30 s | Assumes what the check should test |
| Offer every unknown write to each segment anew | Accepts a write that takes effect twice |
| A search of my own, which orders reads eagerly | Short, but the verdict would no longer rest on a library that others use |
| **Keep unknown writes in pools, and pass what is left from segment to segment** | Chosen |

Unread writes of one kind differ only in their start, so they take effect in that order, and only just before an operation that needs one. If a segment needs a write that an earlier
one used, the two are searched together, so the result stays exact. Two more reductions remove reads and failed conditions that other operations imply.

Twenty-four generated histories of 100,000 operations, with outages in which 2,000 overlap and 800 get no answer, are decided in 0.3 to 7 s each. With dozens of
concurrent unconditional deletes of one key, 7 of 20 still time out; the benchmark sends none such.

## Smaller findings

- The writer sleeps in `select(2)`, because Go's timers can wake a millisecond late, which would count against a 10 ms limit.
- `quick` with 50,000 keys, 500 writes/s and a change every second took 146 s on two cores: five servers saturated them, and scans fell to their minimum share. With 20,000 keys and 200 writes/s its measured phase takes 18 s.
- The probe runs before the load. Run beside it, it would blame the machine for the store's own disk traffic.
