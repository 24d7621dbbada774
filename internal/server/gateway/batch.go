package gateway

import (
	"cmp"
	"context"
	"errors"
	"math"
	"strings"

	"github.com/telwick/telwick/internal/kvclient"
	telwickv1 "github.com/telwick/telwick/proto/telwick/v1"
)

// batchRequest is a batch of either interface.
type batchRequest struct {
	mutations []kvclient.Mutation
	isAtomic  bool
}

// convertIfVersion returns Mutation.IfVersion. No record has the version 0, which must not turn into no condition.
func convertIfVersion(version *uint64) uint64 {
	if version == nil {
		return 0
	}
	return cmp.Or(*version, math.MaxUint64)
}

// writeBatch returns the failures of an atomic batch together with its error.
func (g *Gateway) writeBatch(ctx context.Context, request batchRequest) (kvclient.BatchResult, error) {
	store, err := g.getClient()
	if err != nil {
		return kvclient.BatchResult{}, err
	}
	ctx, release := g.batchMemory.newWriteContext(ctx, store, request.mutations...)
	defer release()
	if request.isAtomic {
		return store.Commit(ctx, request.mutations)
	}
	return kvclient.Writer{Client: store, RequiresUniqueIfAbsentKey: true}.Batch(ctx, request.mutations)
}

func classifyFailure(failure kvclient.Failure) telwickv1.FailureReason {
	switch {
	case errors.Is(failure.Err, kvclient.ErrNotInteger):
		return telwickv1.FailureReason_FAILURE_REASON_NOT_INTEGER
	case errors.Is(failure.Err, kvclient.ErrHeld):
		return telwickv1.FailureReason_FAILURE_REASON_HELD
	case errors.Is(failure.Err, kvclient.ErrOverflow):
		return telwickv1.FailureReason_FAILURE_REASON_OVERFLOW
	}
	return telwickv1.FailureReason_FAILURE_REASON_CONDITION_FAILED
}

// formatFailureReason returns the name of reason in HTTP, such as "not_integer".
func formatFailureReason(reason telwickv1.FailureReason) string {
	return strings.ToLower(strings.TrimPrefix(reason.String(), "FAILURE_REASON_"))
}

// failedBatchError is the error of a gRPC batch, whose status carries failures.
type failedBatchError struct {
	error
	failures *telwickv1.BatchResponse
}

func (e failedBatchError) Unwrap() error { return e.error }

func (s grpcService) Batch(ctx context.Context, request *telwickv1.BatchRequest) (*telwickv1.BatchResponse, error) {
	mutations := make([]kvclient.Mutation, len(request.Mutations))
	for i, m := range request.Mutations {
		mutations[i] = kvclient.Mutation{Key: m.Key, Value: m.Value, Delete: m.Delete,
			IfVersion: convertIfVersion(m.IfVersion), IfAbsent: m.IfAbsent, CheckOnly: m.CheckOnly, Add: m.Add}
	}
	result, err := s.gateway.writeBatch(ctx, batchRequest{mutations, request.Atomic})
	response := &telwickv1.BatchResponse{Versions: result.Versions, Values: result.Sums}
	for _, failure := range result.Failures {
		response.FailedIndexes = append(response.FailedIndexes, uint32(failure.Index))
		response.FailureReasons = append(response.FailureReasons, classifyFailure(failure))
	}
	if request.ListHeld && !request.Atomic && kvclient.IsHeld(err) {
		return response, nil
	}
	// More failures could exceed the 8 KiB that clients accept in a status.
	if count := len(result.Failures); err != nil && count > 0 && count <= kvclient.MaxAtomicMutations {
		return nil, failedBatchError{err, &telwickv1.BatchResponse{FailedIndexes: response.FailedIndexes, FailureReasons: response.FailureReasons}}
	}
	return response, err
}
