# No split divides a small tag

## Problem

An atomic batch needs all keys of its tag in one partition. In a study of release 0.3.0, 11 of 16 median splits divided a tag of 100 keys, and partitions never merge.

## Options

| Option | Outcome |
| --- | --- |
| Never divide a tag | One tag could fill a node, and could not be moved in reasonable time |
| Two-phase commit for a divided tag | Not built. Every page would have to resolve pending writes |
| Round a bound to a hash unless the partition is one large tag | The study's rule. It needs two more splits before it divides a large tag, and the size of the tag all the same |
| **Permit a bound with key bytes only if the partition holds `max-atomic-tag-size` of that hash** | Chosen. It is one check, for medians, load and explicit positions |

A refused median moves to the end of the tag that has more bytes beyond it. So a tag above `split-size` costs at most two splits, and is then tried every 10 s.
A refused bound from load is dropped: the tag's ends would not spread its load. Load therefore prefers a bound between two hashes among its middle samples.

The check counts only the partition's own part of a tag. A tag that is already divided thus gets no further bound until a part reaches the setting.
Counting the whole tag would need the other partitions, and allowing every bound in a divided tag would cut up the small ones that earlier releases divided.

## Wrong guesses

- The size estimate seemed enough. It misses deletions until the next rewrite: a tag of 4 MB with half of its keys deleted was still estimated above 3 MiB. A large estimate is now confirmed by reading the tag's sizes.
  Two tests on whole clusters, with overwrites and with deletions, passed without that confirmation, so its test is on a store.
- A node that has just started has no settings, and would use the default where the operator has set more. It divides no tag until it has the directory.
