package checker

import (
	"cmp"
	"fmt"
	"math"
	"slices"
)

// The functions of this file shrink a history without changing whether it is linearizable.

// resolveOutcomes completes each put with what reads revealed of it. It returns the operations with
// a known outcome and the writes without one, both sorted by Start.
func resolveOutcomes(operations []Operation) (known, unknown []Operation, violation *Violation) {
	firstReads := map[uint64]Operation{}
	for _, operation := range operations {
		if operation.Kind != Get || operation.Outcome != Succeeded {
			continue
		}
		first, ok := firstReads[operation.ValueID]
		if ok && first.Version != operation.Version {
			return nil, nil, &Violation{Rule: NotLinearizable, Detail: fmt.Sprintf("a put took effect twice: %v; %v", first, operation)}
		}
		if !ok || operation.End < first.End {
			firstReads[operation.ValueID] = operation
		}
	}
	for _, operation := range operations {
		if read, ok := firstReads[operation.ValueID]; ok && operation.Kind == Put && operation.mayTakeEffect() {
			if operation.Outcome == Unknown {
				operation.Outcome, operation.End = Succeeded, max(operation.Start, read.End)
			}
			if operation.Version == 0 {
				operation.Version = read.Version
			}
		}
		if operation.Outcome != Unknown && operation.Outcome != Rejected {
			known = append(known, operation)
		} else if operation.Outcome == Unknown && operation.Kind != Get {
			unknown = append(unknown, operation)
		}
	}
	slices.SortStableFunc(known, compareStart)
	slices.SortStableFunc(unknown, compareStart)
	return known, unknown, nil
}

// dropImpliedFailures removes each write whose IfVersion fails in every order, because no put has
// that version, or because a put with a later version ended before the write did.
func dropImpliedFailures(operations []Operation) []Operation {
	puts := slices.DeleteFunc(slices.Clone(operations), func(operation Operation) bool { return !operation.isVersionedPut() })
	slices.SortFunc(puts, func(a, b Operation) int { return cmp.Compare(b.Version, a.Version) })
	replacedBy := make(map[uint64]int64, len(puts))
	earliestEnd := int64(math.MaxInt64)
	for _, put := range puts {
		replacedBy[put.Version], earliestEnd = earliestEnd, min(earliestEnd, put.End)
	}
	return slices.DeleteFunc(operations, func(operation Operation) bool {
		time, exists := replacedBy[operation.IfVersion]
		return operation.Outcome == ConditionFailed && operation.IfVersion != 0 && (!exists || time <= operation.End)
	})
}

// dropImpliedReads removes each read or failed write whose window contains that of another with the
// same result, next to which it can be ordered. operations are sorted by Start.
func dropImpliedReads(operations []Operation) []Operation {
	earliestEnds := map[Operation]int64{}
	var kept []Operation
	for _, operation := range slices.Backward(operations) {
		if !operation.isAppliedWrite() {
			result := Operation{Outcome: operation.Outcome, IfAbsent: operation.IfAbsent, IfVersion: operation.IfVersion}
			if operation.Outcome == Succeeded {
				result.ValueID = operation.ValueID
			}
			if end, ok := earliestEnds[result]; ok && end <= operation.End {
				continue
			}
			earliestEnds[result] = operation.End
		}
		kept = append(kept, operation)
	}
	slices.Reverse(kept)
	return kept
}
