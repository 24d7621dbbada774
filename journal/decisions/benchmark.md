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

## Checking a long run

After an hour, about half of the keys have a history, and every pass visits each of them. A profile put 67% of the check in three dependent cache misses (the key's slot, its history, its writes),
and 25% in the binary search of the pages. A table by the hash's leading bits now finds the page, and each stage runs over 128 keys, so that their misses overlap. The rules that are checked are the same.

`BenchmarkCheckPass` has 20 million keys. In turn on a loaded machine, it took 995, 1,012 and 1,050 ns a record before, and 217, 186 and 301 after. The two changes were not timed apart.
Once its writes have stopped, a writer also checks up to 8 passes at a time instead of 2, of which one scanner sends 4.

A flat summary of each key's last write was not tried: it would take about 2 GB for 70 million keys, and half of the observations precede that write.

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

## A fairer comparison, and a generator that keeps up

On 120 machines the generator set the write p99, and the paced lead over Valkey depended on the benchmark's own settings.

| Fault | Change |
| --- | --- |
| Profiles gave each job 2 workers, which cost the servers a fifth less than the client's default | Every profile uses the default |
| One schedule started each write from the goroutine of the one before, and fell behind at 10,000 writes/s | One schedule for each 1,500 writes/s. Their sum is still a Poisson process |
| Late writers were reported as a slow store | The gate says `unmeasured` when their lateness is over half of a p99 that misses it |
| Writers checked passes while they generated load, and the phase waited for that | A pass counts when it ends, and is checked after the writes stop. A scanner holds at most 200 million keys of such passes |
| The gate read the p99 over all nodes | It reads the worst node's |
| Valkey ran only as one shard | `valkey-sharded` has a primary on each server, and the summary takes the better one |
| PostgreSQL read with the test disk's readahead of 8 MiB | The script refuses cold scenarios unless it is Linux's default. It does not change a setting of the machine itself |

## The restore of an export

A night on 600 machines must check that its export restores. `verify` cannot tell a cut from a state that never existed, and a second cluster for the restore costs machines.
So the benchmark restores over its own cluster after the final read, and checks the records as one more pass. Its window is the export's, narrowed to start at the latest put that the restore holds.
With `--allow-inconsistent` added to the export, the quick profile reported 493 violations.

The check covers the order of each writer's writes, and not that between two writers, whose clocks differ. Each writer's keys span all partitions.

`scripts/large-run` was rehearsed with 600 servers on one machine of 32 cores, at 3,000 writes/s, with a killed zone, a suspended zone and a replaced node. It had no violation and no failed write.
The machine was saturated: the write p99 was 2.4 s, 3 of 5 cuts timed out, and leases ended 258 times, of which the suspended zone explains 200.

## Measured commits

The sections "Measurements: ..." of other entries were the manual's page on performance until release 0.4.0, and "the current code" there is that of the time.
None of their runs had a violation. Unless a section says otherwise, figures are of commit `64c694e`, with records of about 1 KB, on AMD EPYC guests whose 8 vCPUs and one virtual disk
serve all nodes and clients. Semicolons separate runs, in the same order throughout a row. *Stolen* is the share of CPU time that the hypervisor took,
and † marks a run whose host was not [quiet](../../docs/benchmark.md#checks). The first release is `598f809`, and the second `195fd36`.

A figure that is compared with release 0.3.0, or is of the first paragraph of [Dense](dense-night.md#measurements-dense), of cuts, `cluster recover` or catching up, is of a commit after that release.
**The others are not of the current code:** they precede the fixes that followed commit `931850b`.

| Commits | Code |
| --- | --- |
| `64c694e`, `2744420`, `5c8f01c`, `f1d13fd`, `f688400` | Between the two releases. They are in the history |
| Every other commit before 0.3.0 but the releases, and "a development build", whose commit was not recorded | Steps from `195fd36` to `931850b`, which combines them. They are not in the history, so use `931850b` to repeat a run |

The journal names such steps too.
