package checker

import (
	"slices"
	"time"

	"github.com/anishathalye/porcupine"
)

const (
	searchTimeout = 30 * time.Second
	// maxSearchLength bounds the memory of a search, which is quadratic in its operations.
	maxSearchLength = 100_000
)

// register is the content of one key. Its version is 0 if the key is absent or no client learned it.
type register struct {
	isPresent        bool
	valueID, version uint64
}

// allows reports whether operation can have its result when the key holds r.
func (r register) allows(operation *Operation) bool {
	conditionHolds := (!operation.IfAbsent || !r.isPresent) && (operation.IfVersion == 0 || operation.IfVersion == r.version)
	switch {
	case operation.Outcome == NotFound:
		return !r.isPresent
	case operation.Kind == Get:
		return r == register{true, operation.ValueID, operation.Version}
	}
	return conditionHolds != (operation.Outcome == ConditionFailed)
}

// step is an operation of a search. pool and rank locate an unknown write without IfVersion.
type step struct {
	Operation
	pool, rank int
}

// modelState is the result of the steps that are ordered so far.
type modelState struct {
	register
	// remainingCount is the number of operations with a known outcome that are not yet ordered.
	remainingCount int
	// versionCount is the number of puts with a known version that have taken effect.
	versionCount int
	// pendingReadCount is the number of reads of valueID that are not yet ordered.
	pendingReadCount int
	usedCounts       poolCounts
	// followsUnknown is set if the last step was an unknown write, which then overwrote replaced.
	followsUnknown bool
	replaced       register
}

// model is the sequential specification, restricted to keep the search short when many operations
// overlap. It admits known versions only in increasing order, a write only after every read of the
// value that it replaces, and an unknown write only just before an operation that needs it. Every
// valid order can be rearranged to have these properties.
type model struct {
	versions   []uint64
	readCounts map[uint64]int
}

// searchOrder searches for an order of segment, in which any of writes beyond usedCounts may take
// effect. If it finds one, it also returns the counts after that order.
func searchOrder(segment []Operation, writes *unknownWrites, usedCounts poolCounts) (porcupine.CheckResult, poolCounts) {
	if len(segment) > maxSearchLength {
		return porcupine.Unknown, usedCounts
	}
	m := model{readCounts: map[uint64]int{}}
	steps := writes.listCandidates(segment, usedCounts)
	for _, operation := range segment {
		steps = append(steps, step{Operation: operation})
		if operation.Outcome == Succeeded && operation.Kind == Get {
			m.readCounts[operation.ValueID]++
		} else if operation.isVersionedPut() {
			m.versions = append(m.versions, operation.Version)
		}
	}
	slices.Sort(m.versions)
	if len(slices.Compact(slices.Clone(m.versions))) < len(m.versions) {
		return porcupine.Illegal, usedCounts
	}
	history := make([]porcupine.Operation, len(steps))
	for index := range steps {
		history[index] = porcupine.Operation{Input: &steps[index], Call: steps[index].Start, Return: steps[index].getLatestEffectTime()}
	}
	// The search does not backtrack from a state that has ordered all of segment.
	finalCounts := make(chan poolCounts, 1)
	result := porcupine.CheckOperationsTimeout(porcupine.Model{
		Init: func() any { return modelState{remainingCount: len(segment), usedCounts: usedCounts} },
		Step: func(state, input, _ any) (bool, any) {
			next, ok := m.apply(state.(modelState), input.(*step))
			if ok && next.remainingCount == 0 && len(finalCounts) == 0 {
				finalCounts <- next.usedCounts
			}
			return ok, next
		},
	}, history, searchTimeout)
	if result != porcupine.Ok {
		return result, usedCounts
	}
	return result, <-finalCounts
}

func (m *model) apply(state modelState, next *step) (modelState, bool) {
	operation := &next.Operation
	switch {
	case state.remainingCount == 0:
		return state, true // The remaining unknown writes have no effect on this segment.
	case !state.allows(operation):
		return state, false
	case state.followsUnknown && (operation.Outcome == Unknown || state.replaced.allows(operation)):
		return state, false
	case operation.Outcome == Unknown:
		state.followsUnknown, state.replaced = true, state.register
		if operation.IfVersion == 0 {
			if state.usedCounts[next.pool] != next.rank {
				return state, false
			}
			state.usedCounts[next.pool]++
		}
		return m.applyWrite(state, operation)
	}
	state.followsUnknown, state.replaced = false, register{}
	state.remainingCount--
	if operation.isAppliedWrite() {
		return m.applyWrite(state, operation)
	}
	if operation.Outcome == Succeeded {
		state.pendingReadCount--
	}
	return state, true
}

func (m *model) applyWrite(state modelState, write *Operation) (modelState, bool) {
	if state.pendingReadCount > 0 {
		return state, false
	}
	state.register = register{}
	if write.Kind == Put {
		state.register, state.pendingReadCount = register{true, write.ValueID, write.Version}, m.readCounts[write.ValueID]
	}
	if !write.isVersionedPut() {
		return state, true
	}
	state.versionCount++
	return state, m.versions[state.versionCount-1] == write.Version
}
