package kvclient

import (
	"bytes"
	"errors"
	"math"
	"slices"

	"github.com/telwick/telwick/internal/protocol/pb"
)

// A partition does not record a request that a hold refuses, so another attempt of it could still apply once the hold is gone.
// If there may be one, the client repeats the request under its ID, with a condition that always fails in place of each held
// mutation. The partition records that request, or returns the result of the attempt that has applied.

// listMutations returns the mutations to send for operations.
func listMutations(operations []*operation) []*pb.Mutation {
	mutations := make([]*pb.Mutation, len(operations))
	for i, o := range operations {
		if mutations[i] = &o.mutation; o.isFenced {
			mutations[i] = &pb.Mutation{Key: o.mutation.Key, Ordinal: o.mutation.Ordinal, Delete: true,
				Condition: pb.Condition_CONDITION_VERSION, ExpectedVersion: math.MaxUint64}
		}
	}
	return mutations
}

// fenceHeld reports whether the request of operations, which has ended with err, must be repeated for that reason.
func fenceHeld(operations []*operation, err error, state *retryState) (mustRepeat bool) {
	if !state.mayHaveEffect || !errors.Is(err, ErrHeld) {
		return false
	}
	for _, o := range operations {
		if !o.isFenced && slices.Contains(state.lockedOrdinals, o.mutation.Ordinal) {
			o.isFenced, mustRepeat = true, true
		}
	}
	return mustRepeat
}

// clearFailuresBesideHeld makes the result of a repeated atomic request that of its refusal, which lists only the held operations.
func clearFailuresBesideHeld(operations []*operation) {
	if !slices.ContainsFunc(operations, func(o *operation) bool { return IsHeld(o.err) }) {
		return
	}
	for _, o := range operations {
		if !IsHeld(o.err) {
			o.err = nil
		}
	}
}

// selectHeldByOthers returns the held operations that follow one of their key which was not held. A partition lists
// those because that one would create the key, but applies nothing of a refused request.
func selectHeldByOthers(operations []*operation, isHeld func(*operation) bool) (selected []*operation) {
	var unheld []*operation
	for _, o := range operations {
		hasSameKey := func(other *operation) bool {
			return other.hash == o.hash && bytes.Equal(other.mutation.Key, o.mutation.Key)
		}
		switch {
		case !o.isIndependent: // The keys of a batch are distinct.
		case !isHeld(o):
			unheld = append(unheld, o)
		case slices.ContainsFunc(unheld, hasSameKey):
			selected = append(selected, o)
		}
	}
	return selected
}

// failReplacedByHeld fails the operations of a batch whose key's last one, which is in selected, is held.
func failReplacedByHeld(operations []operation, selected []*operation) {
	if len(selected) == len(operations) {
		return
	}
	heldKeys := map[string]bool{}
	for _, o := range selected {
		if IsHeld(o.err) {
			heldKeys[string(o.mutation.Key)] = true
		}
	}
	for i := range operations {
		if heldKeys[string(operations[i].mutation.Key)] {
			operations[i].err = ErrHeld
		}
	}
}
