# The end of a segmented export

> **Partly superseded** by [exports-as-cuts](exports-as-cuts.md). An update to a new cut replaces the catch-up. The signs of life remain.

## Problem

The last process to finish ran the catch-up of the whole order, at 1/N of `--max-rate`. With 8 segments and 0.27 writes a key during a pass of 10 s,
the export took 72 s and stored 1.86 times the data. Writes piled up behind the slow catch-up, until nodes answered with complete pages.
Every other process had already exited 0, also if a segment never ran and no manifest ever appeared.

A catch-up must begin after the last pass of any segment, or a record that moves between segments is lost. So the processes have to wait for each
other, and their only channel is a store with "create if absent".

## Signs of life

| Option | Outcome |
| --- | --- |
| The checkpoints of a pass, which appear every second | Not built. A waiting process has no log, and listing those of 300 segments takes several pages |
| None while waiting; whoever is there takes any catch-up whose lease has expired | Not built, though it is the least code. A killed process that its scheduler restarts would race the others, and often exit 2 on a finished export |
| One file that is overwritten | A policy that requires conditional writes forbids it |
| **An empty file that is replaced by one of another name** | Chosen. One listing shows every pass and every process. An orderly exit deletes it, so "has left" differs from "was killed" without a further marker, and the segments of the previous release count as having left |

Silence is measured on the waiter's own clock, from the start of one listing to the end of an earlier one, so a paused waiter blames nobody.

## Who does what

Each step follows from the listing. The lowest present segment writes the barrier and the manifest, and the catch-ups of absent segments go to the
present ones in turn. The job's rate is divided by the number present, so `--no-wait` needs no code of its own beyond one exit. Two processes with
different listings may take the same step: a catch-up has the lease of any run, and the other steps can be repeated.

A catch-up's name identifies the passes that it follows, so that a repeated pass voids it. If each of 300 processes derived that name, they would make
90,000 reads, and 15 million queries of partitions. The barrier carries the name, so one process does.

If the lowest segment fails for a reason that all share, such as an empty export, the next one finds it again, and so on. At 300 segments that takes
minutes. A marker would be faster, but a rerun would have to tell it from a stale one.

A lost file of a finished pass could have reopened that pass automatically. In a directory that is still being copied together, that would discard good
files, so the error names the two remedies instead.

## Results

`BenchmarkSegmentedExport`. The first two rows had 500,000 records and a pass of 10 s, on 4 cores of a machine at a load of 30 to 100.

| | Time, as a multiple of the pass | Stored, as a multiple of the data |
| --- | --- | --- |
| Before | 6.88, 7.06 | 1.86, 1.86 |
| After | 1.28, 1.27, 1.27 | 1.26, 1.26, 1.25 |
| After, with a million records and 20 s, on an idle machine | 1.22, 1.22, 1.21 | 1.23, 1.21, 1.23 |

The catch-up no longer accepts complete pages, because the rate limit would count their unchanged records.

## Faults found by asking what happens after a restore

- With its claim deleted, an export accepted another `N`, because only the claim was compared. The plan and any log are now compared too.
- After a restore of every disk between the pass and the end of the catch-up, new writes had lower versions than the lost ones in the pass, and lost to
  them. The catch-up now runs under a monitor, which fails on a restore and tolerates a recovery.
- A run spared the data files of higher run numbers, so those whose checkpoints were lost stayed beside the manifest, where `*.jsonl` matches them. Unlisted data files are now deleted before it.
