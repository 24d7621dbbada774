# Jobs that cannot succeed wrongly

> **Partly superseded** by [one-check-for-lost-writes](one-check-for-lost-writes.md), [destination-lock](destination-lock.md) and [job-record](job-record.md). The detection of lost writes, the resume of a copy and the count of deletions are replaced.

## Problem

Jobs exited 0 with a wrong result: a resumed import whose destination had been emptied lacked 9,800 of
20,000 records, a job across a `partition recover` lacked 9,000, and a `copy --delete` with swapped
clusters emptied the real one.

## Checking what a checkpoint skips

| Option | Outcome |
| --- | --- |
| Sample some skipped keys | Finds an emptied cluster, but not a deleted tag |
| Keep a sum of key hashes in the checkpoint | Misses other values. With value digests, every copy would have to decompress and hash its pages |
| Check before the remaining work | A job that is killed more often than the check takes never advances |
| **Compare everything, after the remaining work** | Chosen. Comparing an export of 520,000 records took 0.7 s, and importing it 4.1 s |

A text file must be replayed in order, so its check comes first. It uses gets, and took 9.4 s for
500,000 lines against 6.7 s to write them, both on a loaded machine. Its resume therefore saves writes
and rate-limited time, but no time at full speed.

The source of a copy changes about once per key during a pass, so nearly every interval would differ
and be repeated. The checkpoint keeps each partition's version counter at the start, about 60 bytes
each, and the check ignores newer records. It also ignores keys that only the destination has, which it
cannot tell from keys deleted in the source since.

The same comparing writer serves a copy, both checks of an import, the repair after a recovery, and the dry runs.

## Recoveries and restores

One observer on the client sees the watermark of every reply. The state to compare with is fetched from
the partitions at the start, since the directory can lag behind a recovery that has just finished. A
partition that does not answer in 2 s gets the directory's epoch, so that it does not stop the job.

Reading an interval again cannot bring back what the source lost, so a reader fails, and its checkpoint
keeps failing. An export that read the interval before the recovery is complete, and is the only copy
of the lost writes, so it succeeds. `diff` and `audit` describe the present, so they ask again at their
end. So do writers, which then repeat the interval.

## Deletions of a copy

A sample of intervals would be cheaper than counting, but one large tag occupies a single hash and
escapes it. The pass reads all keys of both clusters once: 0.85, 1.13 and 0.90 s for an unchanged
520,000 records, against 0.94, 0.88 and 0.94 s before, which is within the noise of a loaded machine. A resume does not count
again; the checkpoint carries the limit, and every deletion is charged to it.

## Mistaken arguments

| Command | Mistake | Before | Now |
| --- | --- | --- | --- |
| All | Empty flag value | The default: all keys, no baseline, a temporary `dev` cluster | Exit 2, in one check of every flag |
| All | A second `--prefix`, `--key` or `--holds` | The last one won | Exit 2 |
| All | `s3:/x`, `~/x` or `-` as a path; a URL as a checkpoint | A local file or directory | Exit 2 |
| Any export | Empty `?endpoint=`, `;`, `#` or `//` in a URL | Dropped or misused | Exit 2 |
| `export` | Finished, foreign or old destination; a file as `--output` | Exit 2 | The same |
| `import` | Empty input, or a prefix that matches nothing | Exit 0 | Exit 1 |
| `import` | A node's directory with `--allow-partial` | Exit 0 | Exit 2 |
| `import` | A file that changes during the import | Exit 0 | Exit 3 |
| `import`, `copy` | A checkpoint of another job, or another file | Exit 2 | The same |
| `import`, `copy` | A device as the checkpoint | Taken for an empty file | Exit 2 |
| `copy --delete` | Swapped clusters | Emptied the real one | Exit 2 |
| `copy` | The same cluster twice | Exit 2 | The same |
| `copy` | Swapped clusters of similar content | Overwrites newer values | The same: versions of two clusters do not compare. `--cluster-id` and `--dry-run` guard against it |
| `diff` | The same cluster twice | Exit 0 | Exit 2 |
| `audit` | `--holds` and `--report` swapped; a manifest as the report | Emptied the file | Exit 2 |
| `audit` | A baseline of another cluster | Used | Exit 2 |
| `certs` | `--lifetime 0`, an empty `--host` | The default | Exit 2 |
| `certs` | `create` on an existing CA; a misspelled role or host | Exit 2 | The same |
| `certs issue` | The CA's directory as `--output` | Replaces its client certificate | The same: that is how it is renewed |
| `dev` | Ports or a directory in use | Exit 3 | The same |
| `bench nightly` | A misspelled profile; empty `--endpoints` | Exit 2 | The same |
| `bench nightly` | The endpoints of a real cluster | Touches only keys with its 64-bit check value | The same |
| `cluster set` | Swapped, misspelled or empty; no unit | Exit 2 | The same |
| `partition split`, `move` | An empty or unknown ID; equal nodes | Exit 1 or 2 | The same |
| `partition move` | `--to 010` | Node 8 | Node 10 |
