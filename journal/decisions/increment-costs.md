# What an increment costs

## Problem

With 30% of the keys changed, an increment took 1.47 to 1.55 times the server CPU of a full export, and nearly its wire bytes. And it could not say how many keys
were gone, so a backup after a mass deletion looked like any other.

## The server

Shares of a full export's server CPU, with 500,000 photo records on 4 cores of a machine at a load of 30 to 100. Each row adds one change.

| | 10% changed | 30% | 60% | 100% |
| --- | --- | --- | --- | --- |
| Before: changed records are decoded, and sent as rows | 1.48 | 1.47 | 1.21 | 1.10 |
| They are copied into symbol blocks, and no page is complete | 1.42 | 0.78 | 1.26 | 1.47 |
| A page is complete above 40% of changes, and a search replaces the lookups once they outnumber the blocks | 0.89 | 0.82 | 1.20 | 1.15 |

The guess had been that the 10% case was the same fault. It was the list of recent keys: a replica that has just served a change page remembers 4,000, and each lookup reads a block.
A copy costs more than `sendfile` from about 45%, hence the threshold. Between 40 and 100% an increment therefore saves no bytes.

A page judges its density by its first 48 records. A version that counted whole blocks stored unchanged records after splits, where a block also has the records of a
partition whose counter is ahead. The test of a chain under faults found that.

## Counting the keys that are gone

A write does not read, so a node cannot tell an insert from an overwrite. The count needs the keys of the base.

| Option | Outcome |
| --- | --- |
| The difference between the two record counts | Inserts hide deletions. Not built |
| A file of hashes and versions of all live keys, in each export | 4% more bytes in every export, even in one without changes, and older bases would still need the last option. Not built |
| Such a file only for the stored records | It saves the download, but not the merge of the chain. It doubles the number of objects. Not built |
| **Read the keys of the base beside each page** | Chosen. No format changes, and each file records its count, so resumes and segments add up |

That took 0.5 µs a record, against 0.9 for all of a full export's client. What was tried against it:

| Change | Gain |
| --- | --- |
| Seek past the values, and skip the file's checksum | A tenth. Decoding the keys is most of the cost |
| Read the base while the page is written, and skip the checks of each row | On 4 shared cores, the time at 100% fell from 1.39 to 1.20 of a full export's; at 60% it stayed at 1.28 |
| A page says if its replica has applied no deletion since the watermark | Such intervals read nothing |
| A complete section needs no earlier link | A chain of nearly full increments is read like one export |
| Index the unchanged versions of a section | The binary search had been 27% of the client's CPU with 7 links |

A quarter of the remaining cost is spent on the start of a file whose middle a reader needs. The cost still grows with the links of a chain whose increments are
sparse; [the entry on the export format](export-format.md#measurements-jobs) has the figures.
