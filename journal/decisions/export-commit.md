# How an export commits, and who owns it

## Problem

An export runs for hours and may be killed at any point. After a resume each record must be in the
output once, with any worker count, in a directory and on S3. Two exports must not write to one
destination, yet the same command must resume a killed one at once.

## Output and checkpoint

| Option | Outcome |
| --- | --- |
| Append to one file a worker, with a separate checkpoint of offsets | S3 cannot append, and a checkpoint can get ahead of the data. Not built |
| Put the interval in the file name, so that the listing is the checkpoint | A bound inside a tag holds up to 4 KiB of key, and a name only 255 bytes. Not built |
| Rewrite one checkpoint file with compare-and-swap | Quadratic: a four-hour export has about 40,000 files, so 10 MB would be rewritten every second. Not built |
| **Immutable files, named by an append-only log of small checkpoints** | Linear, and needs one primitive, create-if-absent. Chosen |

A page continues the open file that ends where the page starts, so the exporter knows nothing of the
scanner's work stealing. A file closes at 64 MiB or after 3 s, and the next checkpoint, at most 1 s
later, commits it. Both periods start at a fifth of that and grow with the run's age. With fixed
periods, a job that is killed within a second of every start would never advance.

`TestCrashAtEveryWrite` crashes before and after each write to the store.

## Ownership

A lock object with a lease blocks a resume until it expires, and does not stop a paused owner that
wakes up. So the log is the lock: whoever creates checkpoint N + 1 owns the export, and the earlier
owner fails its next commit. The lease only decides whether to try. A newcomer skips it if the last
checkpoint says "released", or if its owner was on this host and is dead (the directory's `flock` is
free, or the process ID is gone). Otherwise it watches the log for 5 s.

Working through pauses found four holes, each now closed:

- A paused owner that deletes uncommitted files would delete its successor's. File names carry the
  run's number, and a run never deletes files of a later run.
- A finished export deletes its log, which frees the name that fenced the old owner. Each commit
  therefore also checks that no manifest exists.
- The SDK repeats a PUT whose reply was lost, and the repeat fails its own precondition. A run reads
  the object back, and accepts its own bytes.
- A server can ignore `If-None-Match` silently. A run writes its first checkpoint twice, and refuses
  the store unless the second write fails.

## Files that the manifest does not list

At first a data file got its name before its checkpoint. An owner that was taken over, uploaded one
more file and was then killed left a file beside the finished export, and so could a killed owner's
last PUT that reached the server late. A reader that globs `*.jsonl` saw those records twice. No
cleanup closes this window, because the file can arrive after every cleanup.

| Option | Outcome |
| --- | --- |
| Reserve names in a checkpoint; a successor occupies the unused ones with empty files | The empty files must stay for ever. Not built |
| Upload as `NAME.pending`, commit, then copy to the name | Every byte is copied again inside the commit loop, and a versioned bucket keeps both. Not built |
| Stage as a multipart upload, commit, complete; a successor aborts what is not complete | Needs the server to order an abort against a completion that is in flight. Not built |
| **The same, but a successor completes every upload that a checkpoint lists** | A name only ever appears for a listed file, whoever completes it and whenever. Chosen |

It costs two more small requests a file, and in a directory a rename in place of a link. A late request
can still leave a staged file, which no listing of objects and no `*.jsonl` glob shows.
`TestLateRequestsAddNoFileToAFinishedExport` delays such requests until after the manifest. Temporary
files are now removed after the takeover, not when the directory is locked: on a shared file system
whose locks are local, a second export that was then refused had deleted the first one's files.

## Contention

SeaweedFS 4.18 honours the precondition, but serializes writers of one key with a lock that it polls
about once a second: ten rounds of eight rival writers took over three minutes. An export has rival
writers only at a takeover.

## Libraries

Only nine S3 calls are needed, so the AWS SDK is used directly; `gocloud.dev/blob` would add a layer
over the same SDK. Files pass through an unlinked temporary file in both directions. That makes every
request repeatable in constant memory, and lets a reader check a file's checksum before it delivers
any record.

## The number of objects

Closing each file after 3 s, with a checkpoint every second, made the count follow time. Progress has
to be durable every 5 s, so the small files must be written; the question was how they go away.

| Option | Outcome |
| --- | --- |
| Add each save as a part of one multipart upload | Every part but the last needs 5 MiB. Not built |
| Keep the small files staged, and publish them only on a resume | Leaves no versions under Object Lock, but a killed export would have nothing for `import --allow-partial`. Not built |
| Merge all small neighbours | A fast export of small partitions would be written twice. Not built |
| **Merge files below 8 MiB that a save has cut, within one run** | Chosen. 20,000 records in 18 partitions at 400 a second: 22 files, and 115 before. At full speed, 520,000 records took 0.37, 0.42 and 0.41 s, and 0.37, 0.29 and 0.46 s before, on a loaded machine |

The log is truncated behind snapshots. That frees names on which fencing relied, in two ways. A paused
owner would write its successor's first checkpoint, so that one stays. A paused newcomer could create a
checkpoint in the truncated part, so it lists again after its first commit, and yields to a higher one.

## Uploads of killed runs

MinIO lists a multipart upload only under its whole key. File names are sequential, so each checkpoint
records the indexes that are not yet committed, and the last run asks for those names and the following
ones until 64 in a row are unused. On MinIO, 3 of 3 uploads stayed before, and 0 of 5 now. A longer gap
is left to the bucket's lifecycle rule.

## Retries and checksums

The SDK's retryer counts attempts, has a quota that 256 workers exhaust, and does not cover the body of
a response. It is off, and one loop retries by time. A 409 had been read as "the object exists"; S3
uses it for a conflict that should be retried. Requests share the start of an outage, because a failing
export makes several in sequence, and each would otherwise wait for the whole timeout.

Uploads carry `Content-MD5`. The SDK's CRC trailers are cheaper, but some servers refuse them, and the
completion would need each part's checksum, which older checkpoints lack.
