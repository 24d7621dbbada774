package hold

import (
	"math"
	"slices"

	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/position"
)

// MaxChangeCount bounds the holds of one change. Each can rewrite one chunk, during which the writes of its partition wait.
const MaxChangeCount = 256

// MaxCaseCount bounds the holds of one key or prefix, which share a page of a listing.
const MaxCaseCount = 256

// DecodeChange returns the holds of change, or a non-retryable error.
func DecodeChange(change *pb.HoldChange) ([]Hold, error) {
	holds, err := Decode(change.Holds)
	interval := change.Interval()
	switch {
	case err != nil:
		return nil, pb.Errorf(pb.Code_CODE_INVALID_ARGUMENT, "invalid hold change: %v", err)
	case len(holds) > MaxChangeCount:
		return nil, pb.Errorf(pb.Code_CODE_TOO_LARGE, "the change has %d holds; the limit is %d", len(holds), MaxChangeCount)
	case interval.IsEmpty() || slices.ContainsFunc(holds, func(h Hold) bool { return !h.Interval().Overlaps(interval) }):
		return nil, pb.Errorf(pb.Code_CODE_INVALID_ARGUMENT, "the interval of the change is empty, or one of its holds is outside it")
	}
	return holds, nil
}

// NeedsAdmin reports whether request removes or suspends holds.
func NeedsAdmin(request *pb.WriteRequest) bool {
	if request.LockGeneration == 0 || request.HoldChange == nil {
		return request.HoldChange.GetIsRemoval()
	}
	holds, _ := Decode(request.HoldChange.Holds) // A malformed change has no effect.
	return request.HoldChange.IsRemoval || slices.ContainsFunc(holds, Hold.IsSuspended)
}

// IsChangeOfCarriedHolds reports whether request, which has a HoldChange, is under a lock and names only carried holds.
func IsChangeOfCarriedHolds(request *pb.WriteRequest) bool {
	holds, _ := Decode(request.HoldChange.Holds) // A malformed change has no effect.
	return request.LockGeneration != 0 && !slices.ContainsFunc(holds, func(h Hold) bool { return h.SourceID == 0 })
}

// Add returns t with holds, which are sorted and distinct. A hold that t has keeps its Generation, and its SourceID unless the added one has none.
// It returns a non-retryable error if a key or a prefix would exceed MaxCaseCount.
func (t *Table) Add(holds []Hold) (*Table, error) { return t.add(holds, false) }

// Renew is Add, except that a carried hold replaces the Generation of one from the same source.
func (t *Table) Renew(holds []Hold) (*Table, error) { return t.add(holds, true) }

func (t *Table) add(holds []Hold, isRenewal bool) (*Table, error) {
	next := t.merge(holds, func(stored *Hold, added Hold) *Hold {
		if stored == nil || (isRenewal && added.SourceID != 0 && added.SourceID == stored.SourceID) {
			return &added
		}
		if added.SourceID == 0 {
			stored.SourceID = 0
		}
		return stored
	})
	for _, h := range holds {
		if next.countCases(h.Key) > MaxCaseCount {
			return nil, pb.Errorf(pb.Code_CODE_TOO_LARGE, "the %v exceeds the limit of %d holds for one key or prefix", h, MaxCaseCount)
		}
	}
	return next, nil
}

// unknownGeneration differs from the generation in the source, so the next copy renews the hold.
const unknownGeneration = math.MaxUint32

// EndSuspensions returns t without a suspension of any hold that overlaps interval.
func (t *Table) EndSuspensions(interval position.Interval) *Table {
	suspended := slices.DeleteFunc(t.ListInherited(interval.Start), func(h Hold) bool { return !h.IsSuspended() })
	for e := range t.iterate(t.seek(interval.Start), t.seek(interval.End)) {
		if e.isSuspended() {
			suspended = append(suspended, e.decode(""))
		}
	}
	if len(suspended) == 0 {
		return t
	}
	return t.merge(suspended, func(stored *Hold, _ Hold) *Hold {
		stored.Generation = unknownGeneration
		return stored
	})
}

// Remove returns t without holds, which are sorted and distinct. One with a SourceID only removes a hold that has the same.
func (t *Table) Remove(holds []Hold) *Table {
	return t.merge(holds, func(stored *Hold, removed Hold) *Hold {
		if stored != nil && removed.SourceID != 0 && removed.SourceID != stored.SourceID {
			return stored
		}
		return nil
	})
}

// resolveFunc returns the hold that results from change, or nil. stored is a copy of the equal hold of the table, or nil.
type resolveFunc func(stored *Hold, change Hold) *Hold

// merge rewrites only the chunks in which changes have an effect, and shares the others with t.
func (t *Table) merge(changes []Hold, resolve resolveFunc) *Table {
	rest := t.listChunks()
	if len(rest) == 0 {
		return NewTable(mergeHolds(nil, changes, resolve))
	}
	next := &Table{chunks: make([]*chunk, 0, len(rest)+len(changes)), count: t.count, memorySize: t.memorySize}
	for len(changes) > 0 {
		// The last chunk takes the holds that follow every chunk.
		index, _ := slices.BinarySearchFunc(rest[:len(rest)-1], changes[0], func(c *chunk, h Hold) int { return Compare(c.getLast(), h) })
		target, count := rest[index], len(changes)
		if index < len(rest)-1 {
			count, _ = slices.BinarySearchFunc(changes, target.getLast(), func(h, last Hold) int { return 2*Compare(h, last) - 1 })
		}
		replacements := target.replaceHolds(mergeHolds(target.listHolds(), changes[:count], resolve))
		next.chunks = append(append(next.chunks, rest[:index]...), replacements...)
		next.countChunks(-1, target)
		next.countChunks(1, replacements...)
		rest, changes = rest[index+1:], changes[count:]
	}
	if next.chunks = append(next.chunks, rest...); next.count == 0 {
		return nil
	}
	return next
}

func mergeHolds(stored, changes []Hold, resolve resolveFunc) []Hold {
	merged := make([]Hold, 0, len(stored)+len(changes))
	for _, change := range changes {
		index, isFound := slices.BinarySearchFunc(stored, change, Compare)
		merged, stored = append(merged, stored[:index]...), stored[index:]
		var equal *Hold
		if isFound {
			equal, stored = &stored[0], stored[1:]
		}
		if resolved := resolve(equal, change); resolved != nil {
			merged = append(merged, *resolved)
		}
	}
	return append(merged, stored...)
}
