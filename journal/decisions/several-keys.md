# Reading several keys, and deleting a prefix

## Problem

A listing reads a page of index entries, and then their records. In a prototype of a photo service, 100 gets took 11 ms from 100 goroutines and 70 ms from 32 Python threads,
and each saw another moment. The erasure guide started a process for each key: about 3.6 h for a user with 600,000.

## GetMany

| Option | Outcome |
| --- | --- |
| Concurrent gets through the batcher | It spreads a tag over several requests, and a node reads each key on its own. The test of one moment failed 3 of 3 runs with such reads |
| One view for the whole request | For keys without a tag, it would reference every file of the partition, and promise nothing more |
| **One view for each run of equal hashes** | Chosen. The client sorts by hash, and sends one request to each partition |

A plain get's response stops after 1 MiB, and the client asks again. That would be a second view, so the request states a total size instead, and fails above it.
Sizes are unknown before the read. The node and the gateway first read within the memory of one get, and only if that fails wait for the memory of 16 MiB and read again.
The response confirms the new field, since a node of 0.3.0 ignores it. No feature level is needed, because nothing is stored.

Milliseconds for photos of 1 KB in one tag, in single runs with 3 nodes and the client on 4 shared vCPUs:

| Keys | Concurrent Go gets | Go | gRPC | HTTP | Python | 32 Python threads | Command line |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 100 | 1.1 | 0.39 | 0.82 | 0.67 | 1.2 | 25 | 12 |
| 1,000 | 5.3 | 2.7 | 4.0 | 3.7 | 8.2 | 213 | 19 |

The worst gap is for large values: 100 of 30 KB take 18 ms in Python, against 28 ms from threads.

## Deleting a prefix

A range tombstone would be immediate, but bypasses holds, change scans and the limits on deletions. So each page of keys becomes an ordinary batch.

The first version called `Batch`, and took 9.8 s for 600,001 keys on an idle cluster, but 2.7 s beside users. A page of photo records has under 128 KiB of keys,
so its batch counted as a user's write, and the leader slowed the larger batches for it. With every batch as bulk work, two runs took 5.6 and 5.7 s, and 2.3 and 3.2 s beside users.
Those runs were on 4 shared Xeon vCPUs. On [a machine with slower writes](#measurements-the-photo-service), where users' p99 is near the target without any other work, one of three deletions beside them took 23 s.

Timing each page showed that the admission rate of bulk work alone decides. The scan took under 0.1 s in all. A delete counts as about 160 bytes, of which its key is a quarter.

| Rate | Keys a second | When |
| --- | --- | --- |
| The least, 2 MiB/s | 12,000 to 14,000 | Throughout a run beside users on a busy machine: 47 s, at a users' p99 of 9.8 ms. Over 1% of their writes took 7 ms at the leader |
| The initial one, 8 MiB/s | 49,000 | For 5 s after the last small write. The "idle" case directly follows its load, which is why it takes 6 s |
| None | 280,000 | After that |

So the 15 s need users' writes to have latency to spare. The rate was left as it is, because a higher floor would spend the 10 ms of every user on one deletion.

## A start key

A start key is only a lower bound of the range, so tokens are unchanged. One that lacks the prefix's tag is refused. Its hash would select all keys or none,
and the likely mistake, passing only the part after the prefix, would then work for half of its values.

## Measurements: the photo service

[Measured commits](benchmark.md#measured-commits) gives the notation, and the default commit and hardware.

`go test ./test/photos -run '^$' -bench 'Backfill|DeleteUser' -benchtime 1x` at `12f70ad8`, with 3 nodes. Users of the [example](../../examples/photos) make 300 atomic changes a second.

| Work | Speed | Users' write p99, ms |
| --- | --- | --- |
| None | | 9.1; 4.6; 8.3 |
| An unpaced backfill of 200,000 photos | 5,100; 15,800; 8,000 photos/s | 9.3; 7.7; 8.6 |
| `delete --prefix` of 600,001 keys, without users | 6.0; 6.3; 6.1 s | |
| The same beside users | 9.3; **23.4**; 12.1 s | **11.1**; **10.7**; 7.9 |

**Missed targets:** beside users, one deletion exceeded 15 s, and two a p99 of 10 ms. Each directly follows the load of its keys.
