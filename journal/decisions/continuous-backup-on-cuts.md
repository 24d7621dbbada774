# Continuous backups on cuts

## Problem

A state of release 0.3.0 mixed pages from several seconds, so a record that moved between keys could be missing. Three more faults shared its code:
a large cluster's follower never caught up, a wrong clock on its host hid hours of states, and it went on after a file of its backup was lost.

## How segments agree on a cut

Segments run on any hosts and do not communicate. The controller keeps the last six shared cuts, and a state needs one that every segment has read.

| Option | Outcome |
| --- | --- |
| One segment announces each cut in the destination | Not built. It adds a leader, and a request to the bucket for each segment and poll |
| Each segment reads every cut | Chosen while a round takes under 5 s, so a segment that was away for 30 s leaves no gap. One with slower rounds would fall behind without a bound |
| A slow segment reads the latest cut | 22 and 6 common cuts in 25 rounds of 12 s and of 45 s, with two slow segments and a fast one on virtual time |
| **A slow segment reads the waiting cut with the highest ID** | Chosen: 26 and 24. IDs are random, so all choose a cut whose ID is the highest for a round's time around it. It costs up to one more round of lag |

A segment makes a cut only if none is waiting, so segments of equal speed stay on the same ones.

## What a reader selects

Each round inherits the last cut that its segment completed, and the time of its last pages without a cut. The reader goes back until all segments are at one cut.

- If pages without a cut follow that cut, the reader refuses, and names both choices. Returning the cut would silently drop writes that the backup has.
- So a failover must cause no such pages. The follower asks for a cut for 10 s first, which also keeps the last cut within the 15 s after which a state is stale.
- A cut that another segment obtains during a round without one is unusable for this segment. So the first version waited up to a minute for a cut that only the budget of pauses delayed, and stored nothing meanwhile.
  With 47 processes on 4 saturated CPUs, a check that waited for one new cut after another saw 5 in about 2 minutes.
  But the refusal says when the budget admits the next cut, and all segments get the same answer. So each now stores rounds without a cut, except one that would span that time.
  With pauses of 100 ms on virtual time, three segments share every cut, one in 50 s, and none lags by more than 20 s.
- The rounds keep format version 2. Their two times stay true, 1 ms apart for a cut, so 0.3.0 reads and resumes them correctly, and a job's host can be rolled back.

A pin trusted a watermark from after its cut, if the page's lower bound preceded the cut and its head did not. The state would then have had later writes under the cut's name.
A pin's history now ends at the cut, so such a page is complete. Times only keep the follower from paying for that.

## Keeping up

A partition remembered 128 to 256 KiB of written keys, which is 4 to 7 s on a dense node. A prototype measured what follows a miss, and a window of 16 times the size:

| One partition | Stored bytes a write; server cores | With the larger window |
| --- | --- | --- |
| 2 million records, 833 writes/s | 500; 0.37 | 292; 0.33 |
| 4 million, 1,400/s | 997; 0.87 | 296; 0.38 |

| Option | Outcome |
| --- | --- |
| A larger window for each partition | The prototype. A busy partition still has the shortest span, and each pin keeps its own copy alive, outside `--memory` |
| A window of 10 minutes | Not built. The memory is the real limit, and a time adds nothing to it |
| **One queue of chunks for each node** | Chosen. All partitions remember the same span, and an evicted chunk is gone from every pin too |
| A schedule for each partition | Not built. A state needs all partitions at one cut |
| **A search pauses every 20 s** | Chosen. The next cut's round first updates the finished intervals by their keys. The needed window is then independent of the cluster's size, and the search holds no long pin |

- Only the replica that served a page was marked as followed, so another replica searched. A shared cut now marks all.
- A page searched whenever it had more written keys than blocks. That is cheaper for the node, but it lists every version, so a follower that is 2% behind would stay behind. Only increments still do it.
- A page sorted every remaining key of its partition, which is quadratic in a long backlog. It now takes the first 2,048, and skips the others by a stored prefix of their hashes.

`BenchmarkContinuousBackupAtScale` with one partition of 3 million records and 2,500 writes/s, three alternating runs on 4 CPUs of a busy host:

| Window | Stored bytes a write | Catch-up from a base of 1 minute, s | Server cores |
| --- | --- | --- | --- |
| 256 KiB | 307; 309; 312 | 5.9; 5.3; 5.0 | 1.9; 2.1; 1.9 |
| 1/32 of 4 GiB | 295; 296; 295 | 8.1; 5.8; 5.8 | 1.9; 2.2; 2.0 |

The gain is far below the prototype's, probably because this benchmark loads in position order, so that the listed versions are consecutive and compress. The pauses of a search were tested only on virtual time.

## Clocks

Refusing a host whose clock differs from the cluster's would stop backups for a fault that they need not depend on. So a round takes the cut's time, and everything else
asks a node: one answer that confirms the host suffices, and otherwise the median of five decides. That needs no system partition. A cut whose time is ahead of the median counts as no cut,
since each later round would inherit it. A backup that already has a future time cannot be repaired, because rounds are immutable, so its follower exits 2.

## Lost files

The follower lists its segment and opens its base's chain, at one listing request in 30 s whatever the backup's age, up to an hour between checks. A store that is shutting down can list too little, so it takes two failed checks in a row.
