# Equal hashes at a page boundary

## Problem

A token holds a position in a hash order. If the position is only the hash, a page can end between
two keys with equal hashes, and the next page must either skip the second key or repeat the first.
A skipped key is the failure that this product exists to prevent, and nothing reports it.

The figures below are calculated, not measured. With n keys and a uniform 64-bit hash, about
n²/2⁶⁵ pairs collide. Pages of 1,000 records cut a given pair in one scan of 1,000.

| Keys | Expected colliding pairs | Chance of at least one | Keys skipped a year, at 40 scans a night |
| --- | --- | --- | --- |
| 10 million (a test) | 0.000003 | 0.0003% | 0.00004 |
| 4 billion | 0.43 | 35% | 6 |
| 10 billion | 2.7 | 93% | 40 |

So production would meet the case, and no affordable test would meet it by chance.

## Options

| Position | Result |
| --- | --- |
| Hash, resume after it | Skips keys at the rates above |
| Hash, resume at it | Repeats keys, and never advances once equal hashes fill a page |
| Hash, and a page never ends inside one hash | Exact, but a page has no size limit, so neither has the server's memory |
| Hash and an index among equal hashes | An insert or delete shifts the index, which skips or repeats a key |
| 128-bit hash | About 10⁻²⁰ pairs at 4 billion keys, but only for keys that nobody chose to collide. It adds 8 bytes to each record, and its collision path is never exercised |
| `(hash, key)` | Exact at any hash width and with any page limit. A token can hold key bytes |

## Decision

The order is `(XXH3-64, key)`. It is the only option that is exact and also bounds a page.

Its costs, and what limits them:

- **Token size and disclosure.** A page ends at the shortest bound between its last record and the
  next one (`position.FindSeparator`). Where the hashes differ, that is a bare hash: 21 characters
  and no key bytes. Inside one hash, the token holds the common prefix of two keys and one more
  byte.
- **One comparator everywhere.** Storage, partition bounds, tokens and exports must agree. The
  binary encoding sorts as positions do, so storage compares plain bytes. A property test checks
  `Compare`, `CompareKey` and the encoding against each other.
- **A rare path.** Keys that start with one `{tag}` share a hash on purpose. Listing one customer's
  photos therefore pages through equal hashes, so the tiebreak runs every day, and a test forces a
  collision with a tag instead of a weakened hash function.
- **Large groups of equal hashes.** Partition bounds are full positions, so a partition can split
  inside a tag. The parallel scanner divides intervals by hash, so one worker reads a tag's keys
  within one partition.
