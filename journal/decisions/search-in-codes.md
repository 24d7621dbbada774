# A filter on the symbol codes

## Problem

A job that needs 1% of the records, such as those under a legal hold, received all of them. A node's link then limits it to about 370,000 records a second.

## Options

| Option | µs a record | Verdict |
| --- | --- | --- |
| Decode, and search (prototype) | 1.13 | Three times the CPU of sending the record |
| Decode, and extract JSON fields (prototype) | 0.82 to 1.85 | A query language on nodes that otherwise never parse a value |
| A search in the codes (prototype) | 0.30, and 240 to prepare | Exact, so its tables grow with the text |
| **A shift-or automaton over whole symbols, which only excludes** | 0.32 for the whole page | Chosen |

The automaton's state is one word. A code costs one load, a shift, an or and an and, with no branch. The word has room for 27 bytes of text beside the 31 by which a match can end before its symbol does, and the symbol's size.
So a longer text is searched by its last 27 bytes. Every candidate is decoded and searched again, which a selected record needs anyway. A false positive therefore costs time, and only a false negative could be wrong.
A code without a symbol is always a candidate, so damage fails the page instead of hiding a record.

The table of steps takes 64 KiB, and about 4% of a page's time to build. It is built for each page, which needs no cache and no invalidation.

## Limits

- Matches leave as raw rows, because pages with a prefix already did. With every record selected, a scan is a third as fast as one without a filter. Copying the codes of matches would close that, for jobs that should not filter.
- A filtered page examines up to four times the rows of another, which takes about as long as sending that one.
- A change scan takes no filter: a record that ceases to match would have to appear as a deletion.
- A node of 0.3.0 ignores the field. The client therefore requires feature level 2, and the page's checksum covers the text.

## Measurements: filters

[Measured commits](benchmark.md#measured-commits) gives the notation, and the default commit and hardware.

`sudo go test ./test/benchmarks -run '^$' -bench Contains -benchtime 4x -link-mbit 1000` scans a million cached records on three one-processor nodes. The first run was on a busy Intel Xeon guest. The second is of `38c0dd9e`, on 12 AMD EPYC vCPUs beside two other clusters.

| Records that `contains` selects | No filter | 1% | 10% | All |
| --- | --- | --- | --- | --- |
| Thousand examined records/s a node | 372; 336 | **3,099; 2,169** | 1,160; 1,064 | 118; 117 |
| Server CPU for each, µs | 0.40; 0.81 | 0.32; 0.42 | 0.48; 0.77 | 1.95; 3.83 |
