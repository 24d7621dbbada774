# Finding and repairing the links of a chain

## Problem

A chain of increments depended on names and on one small file for each link.

- A base whose URL was spelled differently was recorded as an absolute URL. `verify` of a downloaded copy then read the bucket, and passed for a copy without a base.
- A renamed base broke the chain, and no flag could name it.
- Without a 30 KB manifest, `import --allow-partial` read nothing of an increment or of anything above it.
- A damaged file of a base dropped every file of the increment that overlapped it: twice the damaged interval on average.

## Decisions

| Question | Chosen | Not chosen |
| --- | --- | --- |
| Which export is the base? | The one whose manifest has the recorded SHA-256. The search goes beside the export, then through `--base-dir`, and last to a recorded location in another store, with a notice | Normalizing URLs, which cannot know that an endpoint from the environment equals one in a parameter, and does not help after a rename |
| A lost manifest | A second copy, written before `manifest.json` and named after its digest. Only `--allow-partial` reads it, so `verify` still fails | Rebuilding from the data: a change file records neither its start nor its base, so its deletions cannot be applied safely. A copy with a fixed name: two finishing processes could disagree, and writing it afterwards breaks "the manifest appears last" |
| A lost base, or no copy | The records that the remaining increments store, with the whole order reported as missing | Applying the increment to whatever files lie at the base's place: without a digest that may be another export |
| A damaged file | Only its interval is omitted. The catch-up of a base is not checked, because it is never applied | |
| A huge manifest | Refused above 256 MiB or 1,000,000 list items | A size limit alone: `{},` decodes to a struct of 200 bytes |

A chain whose base is in another store reads the manifest of each sibling before it goes there. That is rare, and was not measured.
