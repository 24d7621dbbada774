package compaction

import (
	"cmp"
	"time"
)

// MergeDelay is how long segments wait for more ingested neighbours, unless they fill half a file.
const MergeDelay = 5 * time.Second

// Merge is the segments with an index in [First, Limit).
type Merge struct{ First, Limit int }

// PlanMerges returns the sequences among consecutive segments that are due to become one.
func PlanMerges(segments []Segment, sizes Sizes, now time.Time) (merges []Merge) {
	for first := 0; first < len(segments); {
		limit, size, isGrowing := first, int64(0), false
		// The merged segment has one active delta.
		var generation uint64
		for ; limit < len(segments) && size < sizes.Segment*3/4; limit++ {
			s := &segments[limit]
			generation = cmp.Or(generation, s.ActiveGeneration)
			if !s.canMerge(sizes, now) || (s.ActiveGeneration != 0 && s.ActiveGeneration != generation) {
				break
			}
			size += s.FileBytes
			isGrowing = isGrowing || now.Sub(s.IngestTime) < MergeDelay
		}
		if limit-first > 1 && (size >= sizes.Segment/2 || !isGrowing) {
			merges = append(merges, Merge{First: first, Limit: limit})
		}
		first = max(limit, first+1)
	}
	return merges
}

// canMerge reports whether s is small, and its file holds nothing outside it.
func (s *Segment) canMerge(sizes Sizes, now time.Time) bool {
	return s.FileNumber != 0 && !s.IsCut && s.FileBytes < sizes.Segment/4 && !s.HasSealedDeltas && !s.IsFrozen && !now.Before(s.RetryTime)
}
