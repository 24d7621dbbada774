# Text that can be read in two ways

## Problem

Files from ordinary tools lost or gained rows with exit code 0: a holds file after `sort -u` (1 of 3 holds read), `cat part-*.csv`,
an unquoted tab-separated title that starts with `"`, Spark's backslashes, and a failed Spark job's directory (500 of 1,000 rows).
Every one of them is valid CSV under some reading, so a stricter parser finds none.

## Decision

Refuse a row that has a second plausible reading, and name the flag that chooses. The difficulty was to leave ordinary files alone.

| Case | Chosen | Rejected |
| --- | --- | --- |
| Lines above the header | Refuse a line that would be a valid row, unless it has a space where no row does; that prints a notice | Refusing every such line: a title above a single column, or one that Excel has padded with separators, is a valid row too. A blank line as the mark of a title: two concatenated lists have one. Testing whether the file is sorted: that depends on the locale, and misses `cat` |
| A space after a separator as the mark of a title | Only in imports | In holds too: people type `a, urgent`, and the sorted file then lost that hold |
| A row above the header whose key is the only one with a space | Refuse it unless it reads as a phrase: a space after every separator, and a first word that is no path. `1,my trip.jpg` had passed as a title, and the audit exited 0 | Looking the line up in the baseline: an import has none. |
| A bare key with a space above the header of holds, such as `autumn trip`. The audit exited 0 although it was deleted | Refuse a title that ends with a file extension, or that the cluster or the baseline has as a key | Refusing every title. Plain words that neither has cannot be decided: `Legal holds` and a deleted `autumn trip` give the same evidence |
| `a.csv~` beside `a.csv`. It sorts later, so its outdated rows won | Skip it with a notice; refuse it if the original is absent | Treating `a (1).csv` or `a copy.csv` so too: a browser gives such names to different downloads |
| A quoted cell of several lines | Refuse it in holds and in tab-separated files, if two of its lines reach its column | The same for commas in an import: `1 Main St`, a line break and `Town, ST` is a valid address, so nearly every large file would be refused |
| Backslashes | Refuse a quoted cell with `\"` or `\\` until a doubled quote shows RFC 4180 | Recognizing Spark by its file names: `escape='"'` gives the same names. Refusing always: CSV that holds JSON is full of both, and also of doubled quotes |
| A repeated header | Refuse | Skipping it: `key,value` is a valid record. With another order of columns it also swaps every later row |
| `(2 rows)` | Skip it if the count is right | A flag: the count already tells a footer from a key, and detects lost rows |
| Key parts that contain `/` | `--key-separator`, which the refusal of a collision names | Escaping: it changes the keys of every table that loads today, so a repeated import would store each row twice |
| `_SUCCESS` | Required only beside Hadoop's file names or `.crc` files | For every `part-*`: Dask, Beam and `split` write those without a marker |

`encoding/csv` reads one quoting. The other two are converted to it in a stream, which keeps one parser and its line numbers.

## Checks against the writers

Spark 3.5 wrote 19 awkward values with its default escape and with `escape='"'`. Both directories import to the same records. It doubles a backslash only
inside quotes, its `.crc` files have CRC-32 for every 512 bytes, and a dynamic partition overwrite writes no `_SUCCESS`, so that case needs `--allow-partial`.
Hadoop's source ignores a checksum file without a valid header, and so does the import. The layouts of DynamoDB's manifests and of MongoDB's JSON are from their manuals.
Databricks documents the meaning of `_committed_` files but not their JSON, which is taken from a public reimplementation.
DynamoDB's `md5Checksum` is not checked, because gzip has its own checksum and the items are counted.

A property test writes random cells in each quoting, and requires that the default reads them exactly or names `--quoting`. Of 242 altered copies of seven sample files,
none was misread. A row of totals in a holds file becomes a false finding, and a group heading of single words above the header is refused.

## Memory

| Input | Before | After |
| --- | --- | --- |
| zstd with a window of 512 MiB | 1,171 MiB | Refused in 0.03 s. The limit of 128 MiB peaks at 218 MiB |
| 4,000,000 holds | 1,328 MiB | 935 MiB, now with their other columns. Sorting finds repeated holds, in place of a map |
| Refusing one hold more | | 597 MiB with one growing slice, and 350 MiB with chunks |
| A billion rows with one key | Read to the end | Refused after 65,536: the hashes are checked at each 16-fold growth |

The checks raised the CPU of reading rows with a quoted cell by 28%, and by 12% once rows without a backslash skipped the loop over their cells.
