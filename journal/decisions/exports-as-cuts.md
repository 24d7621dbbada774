# Exports as cuts

## Problem

An export read each interval at another time. Its catch-up then added the later writes, and applied no deletion, so that a record that moved once was kept.
The result was a state that never existed, and a record that moved twice was lost.

A photo application with 4,000 users ran 16 workers, about 2,200 uploads, moves and deletions a second, on four nodes. Each export was imported into a new cluster, and checked:

| Export | Photos in several albums | Index entries without a record | Wrong quotas | Other |
| --- | --- | --- | --- | --- |
| Release 0.3.0, 14 s | 4,529 | 2 | 1,090 | 6 |
| A cut, 13 s | 2 | 0 | 8 | 2 |
| An increment on that | 6 | 0 | 5 | 5 |
| JSON Lines | 4 | 0 | 6 | 3 |
| Three segments | 3 | 0 | 6 | 3 |
| Native, through a rolling restart | 3 | 0 | 7 | 5 |
| JSON Lines, through a rolling restart | 4 | 0 | 3 | 5 |

An operation of that application is three or four separate writes, so a cut shows the at most 16 that were in progress, as a power loss would. The checker counts those too.
No cut had a state that the order of the application's writes forbids, such as an index entry without its record. [cuts.md](cuts.md) has the protocol.

## When to make the cut

| Option | Outcome |
| --- | --- |
| Repeat the catch-up with deletions until a round is short | Calculated, not built. At 0.27 writes a key an hour, a pass of 1, 2 and 3 h needs 3, 5 and 11 rounds and stores 1.17, 1.44 and 2.04 times the data. One of 4 h never converges |
| Read live, and always end with the changes up to a short cut | Needs no disk space, but reads and stores twice, like the catch-up: 1.21 to 1.23 times the data. Kept as the fallback |
| **Read one cut from the start** | Chosen. 1.00 to 1.01 times the data. A prototype measured 3.0 to 3.2 times the compacted data on the nodes' disks after an hour, against 1.4 to 1.7, so a part releases what it has stored |

In a prototype, 20 of 20 exports without a cut were inconsistent under splits, moves and kills, and 0 of 160 with one.

## After a lost cut

| Option | Outcome |
| --- | --- |
| Finish as inconsistent, exit 1, and let the user take an increment | The prototype. It needs no code for segments, but every rolling restart fails a night's backup |
| Rewrite each data file with its changes | Needs no new format, and would serve JSON Lines too. The writer of an encrypted export cannot read its files |
| One process updates every segment | That was the first catch-up of segments, and took 72 s after a pass of 10 s ([shared-catch-up.md](shared-catch-up.md)). So the shares, the heartbeats and the division of the rate stay |
| Keep the update in the log of the segment, and reopen a finished segment for it | One log and one lease. But a process that was paused can then start an update, and delete files, while another writes a manifest that lists them |
| Each update starts from the passes, and has its own logs | The first choice: one layer, and the same steps for both formats. But each update has more changes than the last, so after one has outlasted `max-cut-age`, none finishes |
| **Stack each native update on the previous one, with its own logs** | Chosen. An update that loses its cut reads on, like a pass, so the updates shrink by the ratio of the write rate to the export's. A reader needs a layer for each, and a lost file voids every layer above it |

A part that loses its cut *finishes*, for JSON Lines with gaps, and a plan is created only once every part is finished. The next step then follows from files that never change,
so two processes cannot decide differently. Each file records the cut that all of its pages are from, and `is_consistent` is computed from those, not from the
path that the code has taken. That covers segments from separate directories, a pass of an earlier release, and a file that was exported again, with no case of their own.

The cost: JSON Lines have no layers, so a pass that takes longer than cuts survive never finishes. The command stops after 10 attempts.
That now holds only for a writer that cannot decrypt its files; the others [rewrite native updates](../bugs/json-lines-export-outlasts-its-cuts.md).

## One lifecycle

An export without segments takes the same steps as a segment. It was meant to get the files of a segment too. It keeps its own log in their place, because the shared claim cannot be
withdrawn, so a refused empty export would block its directory; because merges, salvage and every resumed export need that writer anyway; and because 0.3.0 can then read the result.

The catch-up's prefixed view of the store is gone: two digits of a sequence hold the number of the update. A merge folds an old catch-up into its files, and drops the watermarks there,
so the next increment of such a merge stores those intervals whole.

## Server CPU

Three nodes, photo records, and a cluster of each release side by side on four cores of a shared AMD EPYC machine. Runs alternate. Seconds of all servers:

| Load | Release 0.3.0 | Cuts |
| --- | --- | --- |
| 964,000 records, idle, one export; median and range of 7 | 0.186 (0.164 to 0.213) | 0.171 (0.164 to 0.198) |
| The same, 8 exports at once | 0.97 (0.84 to 1.00) | 0.95 (0.88 to 1.02) |
| One export of 9 s under 1,500 writes/s, with the writes | 3.98; 4.07; 4.06 | 3.38; 3.63; 3.12 |
| 484,000 records, 1/16 just overwritten, 500 writes/s, 20 exports in turn | 11.6; 12.3; 11.7 | 11.2; 10.2; 11.5 |
| The same with 1/5 overwritten | 12.8; 14.0; 13.3 | 12.5; 12.1; 13.3 |

An earlier run of the third row gave 3.8 to 4.4 against 4.6 to 5.2, which is 1.6 times after subtracting the writes. There, only the new cluster had been loaded twice. With equal histories the
difference was gone. The first guess was that pages of a cut trigger no rewrite. A build in which they do was 0 to 8% cheaper in the last two rows, which is within the noise, and was not kept.

## What went wrong on the way

- The first lease renewed its cut every third of the TTL. Segments that run in turn, each for less than that, would never have renewed it. A part now also renews at its start and its end.
- "Two processes cannot decide differently" was wrong if only one had `--allow-inconsistent`. One wrote the manifest of the passes and the other that of an update, and each first deleted
  the files that it did not list. Both orders gave a damaged export with exit 0. Deleting only after the manifest would leave repeated keys for readers of `*.jsonl` after a kill,
  so the decision now takes the name of the next plan. The cost: once it is taken, a resume also needs the flag.
- A resume ignored the catch-up of release 0.3.0, and deleted it. If a restore had lost only the writes of that catch-up, the export succeeded and removed their only copy.
  Its watermarks are now checked with those of the passes, and `import --allow-partial` reads its files.
- A resumed export failed right after an upgrade of all nodes at once, because the feature level rises a moment later. It now waits 4 s for that.
