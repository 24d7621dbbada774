# What a prune may trust

**Problem.** `backup prune` trusted the listing, the host's clock, and that every entry can be deleted.

| Fault | Effect |
| --- | --- |
| A well-formed listing omits an increment's prefix, in every search | Its base was deleted |
| The host's clock is 8 hours ahead | `--keep 6h` deleted 2 of 3 exports that were seconds old |
| One read-only copy in `.snapshot`, or a deleted object that stays listed | No export was ever deleted again |
| Three listings of each continuous backup, twice in 5 minutes | 64 requests for 18 pages; an estimated 2 million requests a day |

## Back references

An increment creates `dependent-N` in its base. The numbers have no gap, so they are read by name, and a missing one is an answer of the server, not an absence in a listing.
A prune adds the references of the chains that it sees. A reference also names the base of an increment whose manifest is unreadable, which used to stop every prune.

- Following references out of the root was rejected. An increment elsewhere would keep its base for ever, past the retention that erasure relies on, and a file in the backup would choose the endpoint to contact.
  Such a reference now [keeps its base](../bugs/prune-deletes-the-base-of-an-outside-export.md) until a flag releases it, and is still not followed.
- Failing an export whose base is read-only was rejected, because that worked before. It prints a notice.

## The clock

| Option | Result |
| --- | --- |
| Count `--keep` back from the newest export | No clock is needed, but nothing expires once exports stop, and a continuous backup with one wrong time moves the bound |
| **Compare with the store's clock: the `Date` header, or the time of a new file** | Chosen. It covers buckets and file servers. A local disk shares the host's clock, so the units wait for `time-sync.target` |

## Failures and cost

An export that cannot be marked or deleted is kept with its bases, the others are deleted, and the run exits 3. The first draft marked a failed export again in each of its 8 searches, and hid the cause.
One listing now serves the summary, the check of the rounds and the search for subdirectories. A running follower is ahead of that listing, so any problem is confirmed with fresh ones.
The periodic tasks list two days, and everything once an hour.

A lasting 409 for a multipart upload discards it after three attempts, and the export reads that interval again. Discarding at the first one failed on servers that only need a repetition.
