package kvclient

import (
	"bytes"
	"context"
	"errors"
	"slices"

	"github.com/telwick/telwick/internal/encoding/block"
	"github.com/telwick/telwick/internal/encoding/page"
	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/position"
)

// Run collects about 1 MiB of records for PutRun. They must be added in position order, each while
// CanAdd is true. The zero value is an empty run. It is not safe for concurrent use.
type Run = block.Run

// ValidateRecord returns the error of a put of an invalid key or value, which a Run must not get.
func ValidateRecord(key, value []byte) error {
	if err := pb.ValidateRecord(key, value); err != nil {
		return classifyError(err)
	}
	return nil
}

// PutRun has the effect and the errors of a Batch that puts the records of run. interval must
// contain them. If the cluster holds few other keys in interval, nodes store the run as it is, for a
// small part of the CPU of a Batch; consecutive runs should then have consecutive intervals. The
// only option is IfAbsent.
func (c *Client) PutRun(ctx context.Context, run *Run, interval position.Interval, options ...WriteOption) (BatchResult, error) {
	return Writer{Client: c}.PutRun(ctx, run, interval, options...)
}

// PutRun is Client.PutRun.
func (w Writer) PutRun(ctx context.Context, run *Run, interval position.Interval, options ...WriteOption) (BatchResult, error) {
	if len(options) > 1 || (len(options) == 1 && options[0] != IfAbsent()) {
		return BatchResult{}, wrapf(ErrInvalidArgument, "a run takes no other condition than IfAbsent")
	}
	write := runWrite{Writer: w, isIfAbsent: len(options) == 1}
	if err := write.send(ctx, run, interval); err != nil {
		return BatchResult{}, markOutcomeUnknown(err, len(write.result.Versions) > 0)
	}
	return write.result, write.result.checkHeld()
}

// runWrite is one call of PutRun. It sends the parts of a divided run in order.
type runWrite struct {
	Writer
	isIfAbsent bool
	// result describes the parts that have succeeded.
	result BatchResult
}

func (w *runWrite) send(ctx context.Context, run *Run, interval position.Interval) error {
	if run.RecordCount() == 0 {
		return nil
	}
	c, state := w.Client, w.newRetryState()
	request := &pb.WriteRequest{IsBulk: true, Run: &pb.Run{
		Start: interval.Start.Encode(), End: interval.End.Encode(),
		Blocks: run.Encode(), RecordCount: uint32(run.RecordCount()), IfAbsent: w.isIfAbsent,
	}}
	var bound position.Position
	locate := func() (*pb.Route, error) {
		route, owned := c.table.LocateInterval(interval.Start)
		bound = owned.End
		if route != nil && bound.Less(interval.End) {
			return nil, errMultiplePartitions
		}
		return route, nil
	}
	id := c.newRequestID()
	response, err := c.sendWriteRequest(ctx, request, &id, &state, locate)
	switch {
	case err == nil:
		w.recordResponse(run.RecordCount(), response)
		return nil
	case !errors.Is(err, errMultiplePartitions) && !errors.Is(err, ErrHeld):
		return err
	}
	isHeld := IsHeld(err)
	operations, err := w.decodeOperations(request.Run)
	if err != nil {
		return err
	}
	switch _, rest := c.table.LocateInterval(bound); {
	case isHeld:
		if err := w.sendBatch(ctx, selectUnheld(operations, state.lockedOrdinals)); err != nil {
			return err
		}
	case state.mayHaveEffect:
		// The parts keep the ID and the ordinals of the run, so each owner recognizes a duplicate.
		c.sendWritePart(ctx, id, operations, state)
	case rest.End.Less(interval.End):
		// Among three or more partitions, the parts are too small to gain from being runs.
		if err := w.sendBatch(ctx, operations); err != nil {
			return err
		}
	default:
		return w.sendHalves(ctx, operations, interval, bound)
	}
	return w.recordOperations(operations)
}

func (w *runWrite) recordResponse(recordCount int, response *pb.WriteResponse) {
	w.result.Versions = slices.Grow(w.result.Versions, recordCount)
	for ordinal := range uint32(recordCount) {
		if _, hasFailed := response.FindFailure(ordinal); hasFailed {
			w.result.addOutcome(0, ErrConditionFailed)
		} else {
			w.result.addOutcome(response.BaseVersion+uint64(ordinal), nil)
		}
	}
}

// decodeOperations returns the mutations that have the effect of run.
func (w *runWrite) decodeOperations(run *pb.Run) (operations []*operation, err error) {
	var decoder block.Decoder
	if err := decoder.CheckRun(run.Blocks, run.Interval(), int(run.RecordCount)); err != nil {
		return nil, wrapf(ErrInvalidArgument, "invalid run: %v", err)
	}
	err = decoder.VisitRecords(run.Blocks, func(row *page.Row) error {
		o := &operation{isBulk: true, hash: row.Hash,
			mutation: pb.Mutation{Key: bytes.Clone(row.Key), Value: bytes.Clone(row.Value), Ordinal: uint32(len(operations))}}
		if w.isIfAbsent {
			o.mutation.Condition = pb.Condition_CONDITION_ABSENT
		}
		operations = append(operations, o)
		return nil
	})
	return operations, err
}

// sendHalves sends operations, which have had no effect, as one new run on each side of bound.
func (w *runWrite) sendHalves(ctx context.Context, operations []*operation, interval position.Interval, bound position.Position) error {
	var run Run
	for _, half := range []position.Interval{{Start: interval.Start, End: bound}, {Start: bound, End: interval.End}} {
		run.Reset()
		for ; len(operations) > 0 && half.ContainsKey(operations[0].hash, operations[0].mutation.Key); operations = operations[1:] {
			run.Add(operations[0].mutation.Key, operations[0].mutation.Value)
		}
		if err := w.send(ctx, &run, half); err != nil {
			return err
		}
	}
	return nil
}

func (w *runWrite) recordOperations(operations []*operation) error {
	for _, o := range operations {
		if o.failsBatch() {
			return markOutcomeUnknown(o.err, slices.ContainsFunc(operations, func(o *operation) bool { return o.err == nil }))
		}
		w.result.addOutcome(o.version, o.err)
	}
	return nil
}
