package checker

import (
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/anishathalye/porcupine"
)

const (
	searchTimeout = 30 * time.Second
	// minSegmentLength amortizes the fixed cost of a search.
	minSegmentLength = 200
	// maxListedOperations bounds the detail of a violation.
	maxListedOperations = 60
)

// CheckLinearizability returns a violation, without its Key, unless the operations on one key have
// an order that respects real time, in which conditions hold, reads return the latest value,
// versions increase and each write takes effect at most once.
func CheckLinearizability(operations []Operation) *Violation {
	resolved, violation := resolveOutcomes(operations)
	if violation != nil {
		return violation
	}
	slices.SortStableFunc(resolved, compareStart)
	for _, segment := range splitAtIsolatedPuts(resolved) {
		switch searchOrder(segment) {
		case porcupine.Illegal:
			return &Violation{Rule: NotLinearizable, Detail: listOperations(segment)}
		case porcupine.Unknown:
			return &Violation{Rule: Undecided, Detail: listOperations(segment)}
		}
	}
	return nil
}

// resolveOutcomes completes each put with what reads revealed of it, and drops the operations that
// constrain nothing. Both shrink the search without changing its result.
func resolveOutcomes(operations []Operation) ([]Operation, *Violation) {
	firstReads := map[uint64]Operation{}
	lastConditionTime := int64(math.MinInt64)
	for _, operation := range operations {
		if operation.isConditional() {
			lastConditionTime = max(lastConditionTime, operation.getLatestEffectTime())
		}
		if operation.Kind != Get || operation.Outcome != Succeeded {
			continue
		}
		first, ok := firstReads[operation.ValueID]
		if ok && first.Version != operation.Version {
			return nil, &Violation{Rule: NotLinearizable, Detail: fmt.Sprintf("a put took effect twice: %v; %v", first, operation)}
		}
		if !ok || operation.End < first.End {
			firstReads[operation.ValueID] = operation
		}
	}
	resolved := make([]Operation, 0, len(operations))
	for _, operation := range operations {
		if read, ok := firstReads[operation.ValueID]; ok && operation.Kind == Put && operation.mayTakeEffect() {
			if operation.Outcome == Unknown {
				operation.Outcome, operation.End = Succeeded, max(operation.Start, read.End)
			}
			if operation.Version == 0 {
				operation.Version = read.Version
			}
		}
		// Only a condition can depend on a put whose value nobody read.
		isIrrelevant := operation.Kind == Get || operation.Kind == Put && operation.Start > lastConditionTime
		if operation.Outcome != Rejected && (operation.Outcome != Unknown || !isIrrelevant) {
			resolved = append(resolved, operation)
		}
	}
	return resolved, nil
}

// splitAtIsolatedPuts cuts operations, sorted by Start, at unconditional puts that overlap nothing.
// Such a put determines the whole state, so it ends one segment and starts the next. The search
// needs memory quadratic in the length of a segment.
func splitAtIsolatedPuts(operations []Operation) [][]Operation {
	var segments [][]Operation
	firstIndex, latestEnd := 0, int64(math.MinInt64)
	for index, operation := range operations {
		isIsolated := latestEnd < operation.Start && index+1 < len(operations) && operation.End < operations[index+1].Start
		isVersionedPut := operation.Kind == Put && operation.Outcome == Succeeded && operation.Version != 0
		if isIsolated && isVersionedPut && !operation.isConditional() && index-firstIndex >= minSegmentLength {
			segments = append(segments, operations[firstIndex:index+1])
			firstIndex = index
		}
		latestEnd = max(latestEnd, operation.getLatestEffectTime())
	}
	return append(segments, operations[firstIndex:])
}

// register is the state of one key in the sequential model.
type register struct {
	isPresent bool
	valueID   uint64
	// version is 0 if the key is absent or no client learned the version.
	version uint64
	// versionCount is the number of puts with a known version that have taken effect.
	versionCount int
	// pendingReadCount is the number of reads of valueID that are not yet ordered.
	pendingReadCount int
}

// registerModel is the sequential specification. It admits known versions only in increasing order,
// and a write only after every read of the value that it replaces. Every valid order has both
// properties, and enforcing them early keeps the search short when many operations overlap.
type registerModel struct {
	versions   []uint64
	readCounts map[uint64]int
}

func searchOrder(operations []Operation) porcupine.CheckResult {
	model := registerModel{readCounts: map[uint64]int{}}
	history := make([]porcupine.Operation, len(operations))
	for index := range operations {
		operation := &operations[index]
		history[index] = porcupine.Operation{Input: operation, Call: operation.Start, Return: operation.getLatestEffectTime()}
		if operation.Outcome == Succeeded && operation.Kind == Get {
			model.readCounts[operation.ValueID]++
		} else if operation.Outcome == Succeeded && operation.Kind == Put && operation.Version != 0 {
			model.versions = append(model.versions, operation.Version)
		}
	}
	slices.Sort(model.versions)
	if len(slices.Compact(slices.Clone(model.versions))) < len(model.versions) {
		return porcupine.Illegal
	}
	return porcupine.CheckOperationsTimeout(porcupine.Model{
		Init: func() any { return register{} },
		Step: func(state, input, _ any) (bool, any) { return model.apply(state.(register), input.(*Operation)) },
	}, history, searchTimeout)
}

func (m *registerModel) apply(state register, operation *Operation) (bool, register) {
	canHold, canFail := evaluateCondition(state, operation)
	switch {
	case operation.Outcome == NotFound:
		return !state.isPresent, state
	case operation.Kind == Get:
		state.pendingReadCount--
		return state.isPresent && state.valueID == operation.ValueID && state.version == operation.Version, state
	case operation.Outcome == ConditionFailed:
		return canFail, state
	case !canHold:
		// An unknown write without effect is ordered last, so it need not be tried anywhere else.
		return operation.Outcome == Unknown && state.versionCount == len(m.versions), state
	case state.pendingReadCount > 0:
		return false, state
	case operation.Kind == Delete:
		return true, register{versionCount: state.versionCount}
	}
	next := register{true, operation.ValueID, operation.Version, state.versionCount, m.readCounts[operation.ValueID]}
	if operation.Version == 0 {
		return true, next
	}
	next.versionCount++
	return state.versionCount < len(m.versions) && m.versions[state.versionCount] == operation.Version, next
}

// evaluateCondition reports which results the condition of operation can have in state.
func evaluateCondition(state register, operation *Operation) (canHold, canFail bool) {
	switch {
	case operation.IfAbsent:
		return !state.isPresent, state.isPresent
	case operation.IfVersion == 0:
		return true, false
	case state.isPresent && state.version == 0:
		return true, true
	}
	return state.version == operation.IfVersion, state.version != operation.IfVersion
}

func listOperations(operations []Operation) string {
	text := fmt.Sprintf("%d operations:", len(operations))
	for _, operation := range operations[:min(len(operations), maxListedOperations)] {
		text += "\n\t" + operation.String()
	}
	return text
}
