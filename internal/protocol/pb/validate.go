package pb

import (
	"cmp"

	"github.com/telwick/telwick/internal/base/limits"
)

// ValidateKey returns a non-retryable error if key is empty or too large.
func ValidateKey(key []byte) error {
	switch {
	case len(key) == 0:
		return Errorf(Code_CODE_INVALID_ARGUMENT, "key is empty")
	case len(key) > limits.MaxKeySize:
		return Errorf(Code_CODE_TOO_LARGE, "key has %d bytes; the limit is %d", len(key), limits.MaxKeySize)
	}
	return nil
}

// ValidateRecord returns a non-retryable error if key or value is outside its limits.
func ValidateRecord(key, value []byte) error {
	if len(value) > limits.MaxValueSize {
		return Errorf(Code_CODE_TOO_LARGE, "value has %d bytes; the limit is %d", len(value), limits.MaxValueSize)
	}
	return ValidateKey(key)
}

// Validate returns a non-retryable error if the request is malformed or too large. It does not
// examine a run or a hold change.
func (r *WriteRequest) Validate() error {
	if r.Kind() == WriteFence && r.LockChange == nil {
		return Errorf(Code_CODE_INVALID_ARGUMENT, "the sequence %d is reserved for a fence, which has only a lock change", r.Sequence)
	}
	if r.IsAtomic && len(r.Mutations) == 0 {
		return Errorf(Code_CODE_INVALID_ARGUMENT, "atomic write request has no mutations")
	}
	//exhaustive:enforce
	switch r.Kind() {
	case WriteMutations:
		if len(r.Mutations) > 0 {
			return r.validateMutations()
		}
	case WriteRun:
		if len(r.Mutations) == 0 && r.LockChange == nil {
			return nil
		}
	case WriteLockChange, WriteFence:
		if len(r.Mutations) == 0 && r.Run == nil && r.GrantRequest == nil && r.HoldChange == nil {
			return r.LockChange.validate()
		}
	case WriteGrant:
		if len(r.Mutations) == 0 && r.Run == nil && r.LockChange == nil {
			return r.GrantRequest.validate()
		}
	case WriteHoldChange:
		if len(r.Mutations) == 0 && r.Run == nil && r.LockChange == nil && r.GrantRequest == nil {
			return nil
		}
	}
	return Errorf(Code_CODE_INVALID_ARGUMENT, "write request must have exactly one of mutations, a run, a lock change, a hold change and a grant request")
}

func (r *WriteRequest) validateMutations() error {
	size := 0
	for i, mutation := range r.Mutations {
		if err := ValidateRecord(mutation.Key, mutation.Value); err != nil {
			return err
		}
		if mutation.Ordinal >= limits.MaxBatchMutations || (i > 0 && mutation.Ordinal <= r.Mutations[i-1].Ordinal) {
			return Errorf(Code_CODE_INVALID_ARGUMENT, "mutation %d has ordinal %d; ordinals must increase and be below %d",
				i, mutation.Ordinal, limits.MaxBatchMutations)
		}
		if mutation.Condition < Condition_CONDITION_NONE || mutation.Condition > Condition_CONDITION_VERSION {
			return Errorf(Code_CODE_INVALID_ARGUMENT, "mutation %d has the unknown condition %d", i, mutation.Condition)
		}
		if err := cmp.Or(r.validateEncoding(mutation), mutation.ValidateAction(r.IsAtomic)); err != nil {
			return err
		}
		size += len(mutation.Key) + mutation.GetValueSize()
	}
	switch {
	case r.IsAtomic && size > limits.MaxAtomicSize:
		return Errorf(Code_CODE_TOO_LARGE, "atomic batch has %d bytes; the limit is %d", size, limits.MaxAtomicSize)
	case r.IsAtomic:
		return validateAtomicKeys(r.Mutations)
	case size > limits.MaxWriteRequestSize:
		return Errorf(Code_CODE_TOO_LARGE, "write request has %d bytes; the limit is %d", size, limits.MaxWriteRequestSize)
	}
	return nil
}

// CountRecords returns the number of records that the request puts or deletes.
func (r *WriteRequest) CountRecords() int { return len(r.Mutations) + int(r.Run.GetRecordCount()) }
