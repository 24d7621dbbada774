# The stages of a slow write

A missed p99 said nothing about its cause, and a write can wait in about a dozen queues. A tracer with kernel timestamps had found the causes before, but it needed a patched build.

| Option | Cost of a write | Verdict |
| --- | --- | --- |
| A histogram for each wait | A clock reading and an observation for each | The percentiles of stages do not say which of them made a given write slow |
| Timestamps in Raft's messages | A change of the wire, and two clocks | Not built. So the links and a follower's sync are one stage |
| **Copy the start of the round at each step, and examine only slow writes** | 16 ns; 360 ns if it is slow | Kept |

The node keeps its recent syncs and its rounds of over 1 ms. A slow write's times are compared with those lists, so the log and the loop need one call each.
Round starts are precise to 1 ms, because a longer round counts as the stage `loop` whatever the write was waiting for.
The benchmark calls the remainder `outside_leader`: the writes that were slow for their clients, less those that a leader has counted.
