package checker

import "slices"

// A pool holds unknown writes that differ only in Start, so they can take effect in that order.
const (
	putPool = iota
	insertPool
	deletePool
	poolCount
)

// poolCounts is the number of writes of each pool that have taken effect.
type poolCounts [poolCount]int

// unknownWrites are the writes of unknown outcome whose values nobody read. Each may take effect
// once at any time after its Start, or never.
type unknownWrites struct {
	pools [poolCount][]Operation
	// byIfVersion holds the first put and the first delete that require each version. At most one
	// write can replace a version, so later ones add no possibility.
	byIfVersion map[uint64][]Operation
}

// newUnknownWrites groups writes, which are sorted by Start.
func newUnknownWrites(writes []Operation) *unknownWrites {
	u := &unknownWrites{byIfVersion: map[uint64][]Operation{}}
	for _, write := range writes {
		switch {
		case write.IfVersion != 0:
			if !slices.ContainsFunc(u.byIfVersion[write.IfVersion], func(other Operation) bool { return other.Kind == write.Kind }) {
				u.byIfVersion[write.IfVersion] = append(u.byIfVersion[write.IfVersion], write)
			}
		case write.Kind == Put && write.IfAbsent:
			u.pools[insertPool] = append(u.pools[insertPool], write)
		case write.Kind == Put:
			u.pools[putPool] = append(u.pools[putPool], write)
		case !write.IfAbsent:
			u.pools[deletePool] = append(u.pools[deletePool], write)
		}
	}
	return u
}

// listCandidates returns the writes that segment can need, given those that are already used.
func (u *unknownWrites) listCandidates(segment []Operation, usedCounts poolCounts) []step {
	var candidates []step
	dependentCount := 0
	for _, operation := range segment {
		if operation.Outcome != Succeeded || operation.IfAbsent {
			dependentCount++
		}
		if operation.isVersionedPut() {
			for _, write := range u.byIfVersion[operation.Version] {
				candidates = append(candidates, step{Operation: write})
			}
		}
	}
	for pool, writes := range u.pools {
		for rank := usedCounts[pool]; rank < min(len(writes), usedCounts[pool]+dependentCount); rank++ {
			candidates = append(candidates, step{Operation: writes[rank], pool: pool, rank: rank})
		}
	}
	return candidates
}
