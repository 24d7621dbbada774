package pb

import (
	"bytes"
	"slices"

	"github.com/telwick/telwick/internal/base/limits"
	"github.com/telwick/telwick/position"
)

// ReadsRecord reports whether applying the mutation depends on the stored record of its key.
func (m *Mutation) ReadsRecord() bool { return m.Condition != Condition_CONDITION_NONE || m.Add != nil }

// minReadWorkSize is the size of a put that delays other writes about as long as reading one record does.
const minReadWorkSize = 1 << 10

// ComputeReadSurcharge returns the bytes that the mutation counts for in a bulk write, beyond its key and value.
func (m *Mutation) ComputeReadSurcharge() int {
	if !m.ReadsRecord() {
		return 0
	}
	return max(minReadWorkSize-len(m.Key)-m.GetValueSize(), 0)
}

// NeedsLevel2 reports whether a replica of release 0.3.0 would apply the request, even with plain values, as another one.
func (r *WriteRequest) NeedsLevel2() bool {
	return r.IsAtomic || r.HoldChange != nil || slices.ContainsFunc(r.Mutations, func(mutation *Mutation) bool { return mutation.Add != nil })
}

// ValidateAction checks that the mutation is exactly one of a put, a delete, an add and a check.
func (m *Mutation) ValidateAction(isAtomic bool) error {
	switch {
	case m.Add != nil && (m.Delete || m.CheckOnly || m.GetValueSize() > 0):
		return Errorf(Code_CODE_INVALID_ARGUMENT, "mutation %d is an add, which excludes a value, a delete and a check", m.Ordinal)
	case !m.CheckOnly:
		return nil
	case !isAtomic:
		return Errorf(Code_CODE_INVALID_ARGUMENT, "mutation %d is only a check, which needs an atomic batch", m.Ordinal)
	case m.Delete || m.GetValueSize() > 0 || m.Condition == Condition_CONDITION_NONE:
		return Errorf(Code_CODE_INVALID_ARGUMENT, "mutation %d is only a check, which needs a condition and excludes a value and a delete", m.Ordinal)
	}
	return nil
}

// validateAtomicKeys checks that mutations have distinct keys of one tag. A single key needs no tag.
func validateAtomicKeys(mutations []*Mutation) error {
	if len(mutations) > limits.MaxAtomicMutations {
		return Errorf(Code_CODE_TOO_LARGE, "atomic batch has %d mutations; the limit is %d", len(mutations), limits.MaxAtomicMutations)
	}
	if len(mutations) == 1 {
		return nil
	}
	firstTag, _ := position.FindTag(mutations[0].Key)
	indexByKey := make(map[string]int, len(mutations))
	for i, mutation := range mutations {
		switch tag, hasTag := position.FindTag(mutation.Key); {
		case !hasTag:
			return Errorf(Code_CODE_INVALID_ARGUMENT, "the key of mutation %d does not start with a {tag}; the keys of an atomic batch must share one", i)
		case !bytes.Equal(tag, firstTag):
			return Errorf(Code_CODE_INVALID_ARGUMENT, "mutations 0 and %d have different tags; the keys of an atomic batch must share one", i)
		}
		if earlier, isRepeated := indexByKey[string(mutation.Key)]; isRepeated {
			return Errorf(Code_CODE_INVALID_ARGUMENT, "mutations %d and %d have the same key; the keys of an atomic batch must be distinct", earlier, i)
		}
		indexByKey[string(mutation.Key)] = i
	}
	return nil
}

// FindFailure reports whether the mutation with ordinal has failed, and why.
func (r *WriteResponse) FindFailure(ordinal uint32) (reason FailureReason, hasFailed bool) {
	index, hasFailed := slices.BinarySearch(r.FailedOrdinals, ordinal)
	if reasons := r.Details.GetFailureReasons(); hasFailed && index < len(reasons) {
		reason = reasons[index]
	}
	return reason, hasFailed
}

// GetSum returns the result of the applied add with ordinal, or 0. d may be nil.
func (d *WriteDetails) GetSum(ordinal uint32) int64 {
	if index, isFound := slices.BinarySearch(d.GetSumOrdinals(), ordinal); isFound && index < len(d.Sums) {
		return d.Sums[index]
	}
	return 0
}
