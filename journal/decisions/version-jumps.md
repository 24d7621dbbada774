# Versions that are never reused

## Problem

A version came from a counter that rose by one for each mutation. Whenever one history replaced another, after a recovery or a restore, the same numbers went to other
writes, and a stale condition succeeded. Recoveries skipped 2^40 versions, and renumbered the survivor's own uncommitted entries. Each refinement of that rule had a counterexample:
[a follower as the survivor](../bugs/follower-survivor-reuses-a-version.md), [a successor's condition](../bugs/recovery-drops-a-successors-conditional-write.md), and an interrupted recovery
whose survivor then differed from its peers. A restore of every disk had no rule at all.

## Options

| Option | Result |
| --- | --- |
| Renumber more carefully at a recovery | Two survivors with equal logs need opposite answers, so no rule can work |
| A hybrid logical clock | An estimated 5 or 6 more bytes in a record of 287, and safety would depend on clocks |
| Random low bits in every version | Clients of 0.3.0 compute a version as a base plus an ordinal |
| The first write entry of each term raises the counter by up to 2^32 | Chosen. An estimated 2 more bytes in that record. A prototype turned six expected failures into passes |

A lost write's version matches a later one of the same key with a probability of 2^-32. A recovery adds 2^48 for each timeline, so that versions also keep increasing across it.

## Details

- **The entry states the jump.** The prototype hashed it at apply time and reused `starts_branch`, so it gave logs of 0.3.0 other versions than that release. With its own field at feature level 2, old logs replay
  unchanged, and the size of the jump is no part of the format. The gap of a forced loss stays 2^40 for the same reason.
- **The leader hashes it** from the first request's ID, the term and the time. A random source would repeat its values after a resume from a memory image.
- **Budget.** The store has 63 bits, and `salvage` uses the versions from 2^62. A recovery is refused above 2^61, which admits about 8,000 timelines and leaves 2^29 terms at the largest jump.
- **A fall of the counter no longer shows a restore.** One write takes the counter past the lost ones, so heads are the check. The replies to the jump's own entry still report the counter before the jump, for clients that compare counters.
- **Snapshot resumption** estimated the writes since a prefix as a difference of versions. It now adds up the branches.
- **A recovery keeps the history.** It used to discard an open branch, because the term changed. Closing the branch first lets heads be verified across a recovery.

## Feature level 1

Entries from before feature level 2 have no jump, so a recovery or a restore can still reuse their versions. Where a leader of 0.3.0 has written both entries, nothing can prevent that:
a surviving put may have been acknowledged with its version, and must then keep it. A cluster of 0.3.0 whose disks are all restored is also in a state that it has been in before, and its code gives the next write the same version again.
Raising the level later cannot take back either version, since clients hold both. So this stays a known issue for as long as a cluster can run at level 1.

A leader of this release could jump at level 1 too. Release 0.3.0 validates ordinals when it receives a request, and not when it applies one, so a put with a false condition and a random ordinal
would raise every replica's counter alike. That is from reading, and was not built:

- A lock, read-only mode or a split can reject that put and admit the next write, and a bulk load has no key for it.
- No branch would record the jump, so a checkpoint of 0.2.0, which has only counters, would miss a restore.
