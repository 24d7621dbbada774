# Saving a slow export

## Problem

An export saves its progress every 5 s. Under `--max-rate`, each of 8 readers closed a small file every 3 s, and a merge later downloaded those,
uploaded them again and deleted them. One segment sent 12 to 23 writes a second, so 150 to 300 segments reached the 3,500 of one S3 prefix. Under Object Lock,
the deleted files stayed, and doubled the bucket. Every small file also brought its own symbol table into the merged one.

## Options

| Option | Outcome |
| --- | --- |
| Never merge | A million files for 4 TB, and a manifest beyond its limit. Not built |
| One object for each save, with the new pages of all open files | The requests would not depend on `--workers`, but every reader of an unfinished export would need a new format. Not built |
| A fixed, small `--workers` under a rate limit | `job set-rate` can lift the limit later. Not built |
| **The reader controller starts such an export with 2 readers** | Chosen. It still adds readers where pages are slow |
| **The file stays open, and a save copies its new bytes into a fragment** | Chosen. Nothing is downloaded, the merge is gone, and the whole file has each symbol once |
| Leave fragments staged in every bucket | One request fewer, but `import --allow-partial` of a killed export would lack them everywhere. They stay staged only where a response has had a version ID |

A fragment needs the symbol table that precedes it in its file. In a change file that goes after the header of the first section with records, because a reader
takes what follows an empty section for the next header.

A file used to continue wherever a page happened to start at its end, so the number of files depended on timing. It now ends with its reader's visit.

## Requests

`BenchmarkExportRequests`: one process at 926 records a second, which is one of 300 segments that export 4 billion records in 4 hours. Requests a second, over a minute:

| | Checkpoints and heartbeats: PUT, DELETE | Data files: create, part, complete | Fragments: DELETE or abort | All writes | Reads |
| --- | --- | --- | --- | --- | --- |
| Before, until the first merge | 1.0, 0.9 | 6.1 | | 8.0 | 2.0 |
| Pass, as one of 2 segments | 2.0, 1.9 | 1.7 | 0.5 | 6.1 | 2.0 |
| The same with versioning | 2.0, 1.9 | 1.2 | 0.5 | 5.6 | 2.5 |
| Waiting, as one of 300 | 0.4, 0.4 | | | 0.8 | 1.2 |

With 300 segments a heartbeat costs 0.8 instead of 2, so a pass sends 4.9 writes a second, and all of them 1,470: 42% of the limit. A catch-up is such a pass,
with 5 more reads a second for its status and its fencing: about 2,100 in all, of 5,500. Without a rate limit there are no fragments, but three writes for each of
50,000 to 150,000 files, so the prefix is the limit only for an export that would take under 43 to 130 s.

The deleted bytes were 0.92 of the present ones without versioning, and 0.01 with it. Those are checkpoints, which grow with the partitions and files of a segment:
at the size above they would be 10 to 15% of the data, by estimate.
