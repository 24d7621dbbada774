# A link limit that tests its cause

> **Superseded** by [send-window](send-window.md). No rate limits the link any more.

## The problem

With a one-way delay that alternated between 0.5 and 3 ms every 200 ms, and no limit on bandwidth, scans fell from 210 to 2 MB/s. Each slow phase was five delayed
pings, and recurred within 200 ms, so it counted as a queue. Nothing checked whether the lower limit had shortened the delay. Earlier noise had each got a remedy of its own:
a quartile, a share of spikes, two evidence profiles and a tolerated delay. The tests allowed a queue of 15 to 30 ms under noise, and none checked that the share returns.

## What failed

All in the queue model of `link_test.go`, with 11 kinds of noise on a link of 120 MB/s.

| Attempt | Result |
| --- | --- |
| Pause for each rise of the least of five delays; lower the limit when pauses recur; undo that and tolerate them if they continue | Cheap under noise, but a pause that was too short became the new base, and the queue ratcheted to 50 ms |
| The same, pausing for the whole delay | Undoing a true decrease restored a limit 30% too high, with its fast growth. One probe after a pause is too little evidence |
| Count only pauses that changed the delay; decrease in two steps | Good on periodic noise. Random noise needed a tolerance of 12% of the time, behind which a real queue reached 15 to 50 ms |
| A threshold that includes the spread of the five delays | False decreases became too rare to be refuted, and the first 10 s used 19 to 25% of the link |
| A drain at a low rate instead of a full stop | Steps that were sized before the drain took 22 ms each at that rate: 71% of the link under the alternating delay |
| A drain whose longest delay becomes the noise | One spike hid the queue: p99 of 11 to 19 ms under clustered noise. The noise is now at most the delay that started the drain |
| Confirmation by 8 probes instead of 10 | At 2 MB/s, where probes are 8 ms apart, a delay of 50 ms in every 100 ended during both drains, and the limit never recovered |
| No growth until the confirmation or its timeout | The same delay then stopped all growth. Growth now waits for half of that time |

The lesson of the first four: statistics of the delay cannot say whose it is, and several probes on a stopped link can.

## Kept

A drain stops the transfers, and takes five probes. The limit falls only after two drains in a row have removed the delay. At the rate of the last queue, one drain suffices.
The detector and the controller have 207 lines instead of 263.
While transfers stay below the limit, pings are 25 ms apart instead of 5.

| Model, worst of 4 seeds: share of the link; queue p99, ms | Before | Drains |
| --- | --- | --- |
| No noise | 95%; 1.2 | 93%; 1.1 |
| 5 ms for 200 ms of every 400 | 1%; 0.1 | 86%; 1.8 |
| 5 ms for 50 ms of every 100 | 5%; 0.1 | 86%; 3.8 |
| 20 ms for 500 ms of every 1,000 | 54%; 1.3 | 84%; 2.7 |
| Exponential, with a mean of 3 ms | 93%; 5.9 | 87%; 4.4 |
| A contended host: clustered delays, and a sender that pauses | 56%; 4.9 | 20%; 5.6 |

**Short of the bounds:** under clustered noise, the tests pass on the default seed, but 16 of 96 runs on 24 seeds (`-link-seed`) do not. One has a p99 of 13 ms, 11 miss the share by
under 5 points, and 4 use only 20 to 40% of the link, probably because a false decrease during the first search is followed by slow growth. Before the last change below, 5 of 96
failed, mostly with a p99 of 10 to 21 ms; I chose the latency of writes. The old controller missed the contended host's share of 70% on 3 of 4 seeds.

## On real processes

`TestVaryingDelayDoesNotLowerTheLimitOnBulkTransfers` puts the alternating delay between four nodes. One run each, on a heavily loaded guest, in the first version:

| | Constant delay | Alternating delay | The old controller, alternating |
| --- | --- | --- | --- |
| Scan, MB/s | 465 | 330 | Its limit fell to 1 MB/s |
| Decommission after that scan, s | 3.7 | 3.8 | |
| Decommission from the initial limit, s | | 5.4 | 14.5 |

`bench nightly --profile production --nodes 3 --keys 400000 --memory-limit 0 --rest-duration 0 --partial-passes --duration 35s --stagger 1s`, first search included,
alternating on an otherwise idle guest. Cells are the write p99 in ms, and † marks a host that was not quiet.

| Version | FIFO queue | Priority queue |
| --- | --- | --- |
| The old controller, in two series | 9.0; 8.2; 8.3 and 9.0†; 8.2; 8.3† | 9.9; 8.3; 8.2 and 9.2†; 8.8; 8.3 |
| Always two drains; a decrease to 90% | 9.9; 10.6; 10.2 | 8.4; 8.5; 8.7 |
| One drain at the known capacity; small noise is measured again there; 87% | 9.2; 14.5; 65† with 21% stolen | 8.8; 8.7; 45† with 16% stolen |
| **That, and the end of the first search below** (kept) | 8.4; 8.5; four runs with 9 to 20% stolen | Not measured |

**Behind a FIFO queue, the first versions were worse than the old controller.** The model had hidden that drains fail on a real link when a peer's queue or a busy core delays two probes; the node's
own queue then stands as noise. In the run with 14.5 ms, one node had 32 ms.
Four clusters side by side, for 28 s, separated the changes only weakly:

| Variant | Write p99, ms |
| --- | --- |
| The old controller | 9.8; 8.9; 9.2 |
| One drain at the known capacity | 11.2; 11.6; 14.3 |
| The second row, also without a quiet second before it | 11.5; 12.2; 9.4 |
| The second row, with a decrease to 87% | 11.8; 9.7; 9.3 |
| The second row, with small noise measured again after 250 ms | 10.4; 9.5; 9.5 |
| The second row, with pings always 5 ms apart | 10.0; 9.7; 15.2 |

### The end of the first search

A log of each drain on links of 48 MB/s showed the outliers' likely cause. Socket buffers refill a steeply rising queue, so a drain that took the delay from 55 to 18 ms was slower than the first of the
probes that had started it, and counted as failed. The limit kept growing, to between 60 and 87 MB/s on the three worst of nine nodes. Now a third less than the last probes is a success, and the limit is held for 250 ms after
any drain whose delay was growing. Nine nodes then peaked at 46 to 54 MB/s. A model with hidden socket buffers did not reproduce the fault, so no test guards this.
Longer drains, an earlier second drain and a halved growth rate each failed the model's tests of the share.

The hold slows the first search under noise: over the first 12 s, a scan under the alternating delay kept only 38% of its rate, and over 30 s, 61 and 65%.

**Not measured:** inbound data on a real link. A drain of reads empties the queue only once the receive window has closed.
