# Lag and progress

## Lag

The printed lag was the duration of the last round, so it stayed at 0.04 s for 37 s while the copy fell behind, and a cut-over on that evidence stopped writes for 53 s.
It is now the time since the start of the last whole round, printed by another goroutine. A node adds the age of the report, and keeps the last report of a silent
segment while another runs. At rest it is therefore a sawtooth up to about 0.55 s, where it used to look ten times smaller.

During a pass the job reports no lag. The time since the start would be small in the first seconds, which is exactly what a cut-over script waits for.

## A large tag

Progress was the finished share of the hash space, in which a tag is one point. A job stood at 0% or 100% for as long as it read one.

| Option | Outcome |
| --- | --- |
| Interpolate between keys | The last key is unknown, and keys are far from uniform |
| Records read, over an estimate for the cluster | Wrong for a prefix and for change scans |
| Ask nodes for the size of the rest of the tag | Not built. The estimate is coarse for recent writes, and an export has no node |
| **Count the tag's keys once the job has spent 200 ms in it** | Chosen. Exact, and costs one scan of keys for that tag only, one tag at a time. For an export, the counts of its files stand in |

The progress can fall once, when the count arrives. A change scan has no count, so it prints its records instead.

## Change scans across a restore

A caller that crashes after it has applied a page and before it has stored the watermark holds writes that no head covers. Distrusting every watermark after a change
of leader would make each nightly increment whole. So the caller says that it has resumed, and pays only then. A handler that fails needs no flag: its page advances the head and not the version.

A cluster that is resumed from memory images keeps its terms, so no branch ended. An exact fix needs a digest for every version. A leader now starts a branch when its clock has jumped by 2 s,
which is exact if the clock is set before the first write. Ending the term instead would have cost an election for each partition after any pause.
