package kvclient

import (
	"context"
	"fmt"

	"github.com/telwick/telwick/internal/protocol/pb"
)

// Commit applies mutations, which have distinct keys of one tag, at one moment or not at all. If any fails, the error is that
// of the first failure, and the result has only Failures and SkippedCount.
//
// The request is never merged, divided or partly resent. Every attempt goes to the owner of the first key, which after a
// split still has the result of an earlier attempt.
func (c *Client) Commit(ctx context.Context, mutations []Mutation) (BatchResult, error) {
	operations, err := newOperations(mutations, sumMutationSizes(mutations) >= minBulkSize)
	if err != nil || len(operations) == 0 {
		return BatchResult{}, err
	}
	sent := make([]*operation, len(operations))
	for i := range operations {
		sent[i] = &operations[i]
	}
	request := &pb.WriteRequest{IsAtomic: true, IsBulk: operations[0].isBulk, Mutations: listMutations(sent)}
	if err := request.Validate(); err != nil {
		return BatchResult{}, classifyError(err)
	}
	if err := c.requireLevel2(ctx, "an atomic batch", ErrInvalidArgument); err != nil {
		return BatchResult{}, err
	}
	c.callers.addCalls(1)
	defer c.callers.addCalls(-1)
	id, state := c.newRequestID(), c.newRetryState()
	locate := func() (*pb.Route, error) { return c.locateOperation(&operations[0]), nil }
	response, err := c.sendWriteRequest(ctx, request, &id, &state, locate)
	for fenceHeld(sent, err, &state) {
		request = &pb.WriteRequest{IsAtomic: true, IsBulk: request.IsBulk, Mutations: listMutations(sent)}
		response, err = c.sendWriteRequest(ctx, request, &id, &state, locate)
	}
	switch {
	case IsHeld(err):
		for _, ordinal := range state.lockedOrdinals {
			operations[ordinal].err = ErrHeld
		}
	case err != nil:
		return BatchResult{}, markUnsafeRetry(err, mutations, true)
	default:
		for i := range operations {
			operations[i].recordResponse(response)
		}
		clearFailuresBesideHeld(sent)
	}
	result := collectResults(operations)
	if len(result.Failures) > 0 {
		result.Versions, result.Sums = nil, nil
		return result, fmt.Errorf("no mutation is applied: mutation %d: %w", result.Failures[0].Index, result.Failures[0].Err)
	}
	return result, nil
}
