package copyjob

import (
	"context"
	"encoding/binary"
	"fmt"
	"iter"
	"slices"
	"sort"

	"github.com/zeebo/xxh3"

	"github.com/telwick/telwick/internal/kvclient"
	"github.com/telwick/telwick/internal/protocol/hold"
	"github.com/telwick/telwick/position"
)

// enforcedHold combines what the partitions of a cluster have of one hold. Each assigns its own generation to a prefix hold.
type enforcedHold struct {
	hold.Hold
	// isPartial is set if an interrupted change has left a part of the prefix without the hold.
	isPartial bool
}

// holdPart is a hold within one page.
type holdPart struct {
	hold.Hold
	interval position.Interval
}

// listEnforcedHolds yields each hold that any partition has, in order. It ends after an error.
func listEnforcedHolds(ctx context.Context, cluster *kvclient.Client, query kvclient.HoldQuery) iter.Seq2[enforcedHold, error] {
	return func(yield func(enforcedHold, error) bool) {
		// pending has the parts in the tag that the next page continues, which may inherit any prefix of that tag.
		var pending []holdPart
		for page, err := range cluster.ListHoldPages(ctx, query) {
			if err != nil {
				yield(enforcedHold{}, err)
				return
			}
			for _, h := range slices.Concat(page.Inherited, page.Holds) {
				pending = append(pending, holdPart{h, h.Interval().Intersect(page.Interval)})
			}
			end := page.Interval.End
			count := sort.Search(len(pending), func(i int) bool { return end != query.Interval.End && pending[i].interval.Start.Hash() == end.Hash() })
			complete := pending[:count]
			slices.SortStableFunc(complete, func(a, b holdPart) int { return hold.Compare(a.Hold, b.Hold) })
			for pending = pending[count:]; len(complete) > 0; complete = complete[count:] {
				for count = 1; count < len(complete) && hold.Compare(complete[0].Hold, complete[count].Hold) == 0; {
					count++
				}
				if !yield(joinHoldParts(complete[:count]), nil) {
					return
				}
			}
		}
	}
}

// joinHoldParts takes the parts of one hold, in order. A split does not change the result.
func joinHoldParts(parts []holdPart) enforcedHold {
	joined, uncovered := enforcedHold{Hold: parts[0].Hold}, parts[0].Interval()
	addGeneration := func(generation uint32) {
		joined.Generation = uint32(xxh3.HashSeed(binary.BigEndian.AppendUint32(nil, generation), uint64(joined.Generation)))
	}
	for i, part := range parts {
		if i > 0 && part.Generation != parts[i-1].Generation {
			addGeneration(part.Generation)
		}
		joined.SourceID = max(joined.SourceID, part.SourceID)
		joined.isPartial = joined.isPartial || part.interval.Start != uncovered.Start
		uncovered.Start = part.interval.End
	}
	if joined.isPartial = joined.isPartial || !uncovered.IsEmpty(); joined.isPartial {
		addGeneration(0)
	}
	return joined
}

// holdDifferences compares the holds of the source with those of the destination. Each list is in order.
type holdDifferences struct {
	// missing has the holds to add after the records, because the destination lacks them, a part of them, or their generation.
	missing []hold.Hold
	// hasUnenforced is set if one of missing lacks more than its generation.
	hasUnenforced bool
	// released has the carried holds that the source lacks.
	released []hold.Hold
	// The source may have changed keys under these carried holds: renewed has another generation there, and partial has a gap there.
	// Both are empty unless the destination can suspend holds.
	renewed, partial []hold.Hold
}

// findDifferences changes no cluster.
func (h *holdCopier) findDifferences(ctx context.Context) (d holdDifferences, err error) {
	nextExisting, stop := iter.Pull2(listEnforcedHolds(ctx, h.destination.Client, h.query))
	defer stop()
	existing, destinationErr, hasExisting := nextExisting()
	// skipExisting passes the destination's holds up to limit, or all if that is nil. It returns the one that equals limit, or nil.
	skipExisting := func(limit *hold.Hold) (equal *enforcedHold) {
		for hasExisting && destinationErr == nil && (limit == nil || hold.Compare(existing.Hold, *limit) <= 0) {
			if limit != nil && hold.Compare(existing.Hold, *limit) == 0 {
				equal = new(existing)
			} else if existing.SourceID == h.sourceID {
				d.released = append(d.released, existing.Hold)
			}
			existing, destinationErr, hasExisting = nextExisting()
		}
		return equal
	}
	for current, err := range listEnforcedHolds(ctx, h.source, h.query) {
		if err != nil {
			return holdDifferences{}, fmt.Errorf("source: %w", err)
		}
		current.SourceID, current.Generation = h.sourceID, max(current.Generation, 1) // The generation 0 would suspend the hold.
		equal := skipExisting(&current.Hold)
		isUnenforced, isRenewed := equal == nil || equal.isPartial, false
		if h.renewsHolds && equal != nil && equal.SourceID == h.sourceID {
			if isRenewed = equal.Generation != current.Generation; isRenewed {
				d.renewed = append(d.renewed, current.Hold)
			} else if current.isPartial {
				d.partial = append(d.partial, current.Hold)
			}
		}
		if isUnenforced || isRenewed {
			d.missing, d.hasUnenforced = append(d.missing, current.Hold), d.hasUnenforced || isUnenforced
		}
	}
	if skipExisting(nil); destinationErr != nil {
		return holdDifferences{}, fmt.Errorf("destination: %w", destinationErr)
	}
	return d, nil
}

// computeHoldDigest identifies the holds that cluster enforces in interval. A split can change it. It is not 0.
func computeHoldDigest(ctx context.Context, cluster *kvclient.Client, interval position.Interval) (uint64, error) {
	summary, err := cluster.SummarizeEnforcedHolds(ctx, interval)
	return max(summary.Count+summary.Digest, 1), err
}
