package kvclient

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/telwick/telwick/internal/protocol/hold"
	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/internal/protocol/wire"
	"github.com/telwick/telwick/position"
)

// WriteOption makes a write conditional. A write takes at most one.
type WriteOption struct {
	condition pb.Condition
	version   uint64
}

// IfVersion applies the write only if the key is present with version.
func IfVersion(version uint64) WriteOption {
	return WriteOption{condition: pb.Condition_CONDITION_VERSION, version: version}
}

// IfAbsent applies the write only if the key is absent.
func IfAbsent() WriteOption { return WriteOption{condition: pb.Condition_CONDITION_ABSENT} }

// Put stores value under key, and returns the new version once a majority of replicas has it on
// disk. See ErrConditionFailed, ErrHeld and ErrOutcomeUnknown.
func (c *Client) Put(ctx context.Context, key, value []byte, options ...WriteOption) (version uint64, err error) {
	o := &operation{mutation: pb.Mutation{Key: key, Value: value}}
	if err := executeWrite(ctx, &c.puts, o, options); err != nil {
		return 0, err
	}
	return o.version, nil
}

// Delete removes key. Without a condition, it succeeds whether or not the key is present.
func (c *Client) Delete(ctx context.Context, key []byte, options ...WriteOption) error {
	return executeWrite(ctx, &c.deletes, &operation{mutation: pb.Mutation{Key: key, Delete: true}}, options)
}

func executeWrite(ctx context.Context, b *batcher, o *operation, options []WriteOption) error {
	if err := pb.ValidateRecord(o.mutation.Key, o.mutation.Value); err != nil {
		return classifyError(err)
	}
	if len(options) > 1 {
		return wrapf(ErrInvalidArgument, "a write takes one condition, not %d", len(options))
	}
	for _, option := range options {
		o.mutation.Condition, o.mutation.ExpectedVersion = option.condition, option.version
	}
	o.hash, o.isIndependent = position.HashKey(o.mutation.Key), true
	if o.getSize() >= minLargePutSize {
		return b.client.sendLargePut(ctx, o)
	}
	return b.execute(ctx, o)
}

// requestID identifies a write for deduplication, together with the client's ID.
type requestID struct {
	sequence uint64
	// issuedAtMs includes clockOffsetMs.
	issuedAtMs, clockOffsetMs int64
}

func (c *Client) newRequestID() requestID { return c.newRequestIDWithOffset(c.clockOffsetMs.Load()) }

func (c *Client) newRequestIDWithOffset(clockOffsetMs int64) requestID {
	return requestID{sequence: c.lastSequence.Add(1), issuedAtMs: time.Now().UnixMilli() + clockOffsetMs, clockOffsetMs: clockOffsetMs}
}

// recordClockOffset also sets the offset of the partitions that have refused nothing, because the local clock is the likeliest cause.
func (c *Client) recordClockOffset(partitionID uint64, clockOffsetMs int64) {
	c.clockOffsetMs.Store(clockOffsetMs)
	c.partitionOffsetsMs.CompareAndSwap(nil, &sync.Map{})
	c.partitionOffsetsMs.Load().Store(partitionID, clockOffsetMs)
}

// adoptPartitionOffset replaces id, under which nothing has had an effect, if its partition has another clock.
// A first attempt with the wrong time would make the outcome unknown if it got no answer.
func (c *Client) adoptPartitionOffset(id *requestID, locate func() (*pb.Route, error)) {
	offsets := c.partitionOffsetsMs.Load()
	if offsets == nil {
		return
	}
	route, _ := locate() // The exchange handles the error.
	if offsetMs, isKnown := offsets.Load(route.GetPartition().GetPartitionId()); isKnown && offsetMs.(int64) != id.clockOffsetMs {
		*id = c.newRequestIDWithOffset(offsetMs.(int64))
	}
}

// sendWrites sends operations as one request, and sets the result of each.
func (c *Client) sendWrites(ctx context.Context, operations []*operation, state retryState) {
	for i, o := range operations {
		o.mutation.Ordinal, o.isFenced = uint32(i), false
	}
	c.sendWritePart(ctx, c.newRequestID(), operations, state)
}

// sendWritePart sends the operations of request id that one partition owns. After a split, both
// halves inherit the deduplication table, so the parts keep id and their ordinals.
func (c *Client) sendWritePart(ctx context.Context, id requestID, operations []*operation, state retryState) {
	request := &pb.WriteRequest{Mutations: listMutations(operations), IsBulk: operations[0].isBulk,
		OtherPartKeys: selectAdjacentKeys(state.otherParts, operations[0])}
	response, err := c.sendWriteRequest(ctx, request, &id, &state, func() (*pb.Route, error) {
		route, err := c.locateOperations(operations)
		if state.partRoute != nil && err == nil {
			route = state.narrowPartRoute(route)
		}
		return route, err
	})
	var heldByOthers []*operation
	switch {
	case err == nil:
		for _, o := range operations {
			o.recordResponse(response)
		}
	case fenceHeld(operations, err, &state):
		heldByOthers = selectHeldByOthers(operations, func(o *operation) bool { return o.isFenced })
		state.lockedOrdinals = nil
		c.sendWritePart(ctx, id, operations, state)
	case errors.Is(err, errMultiplePartitions):
		c.sendDivided(operations, state, func(part []*operation, state retryState) {
			state.narrowPartRoute(c.locateOperation(part[0]))
			state.otherParts = append(slices.DeleteFunc(slices.Clone(operations), func(o *operation) bool { return slices.Contains(part, o) }), state.otherParts...)
			c.sendWritePart(ctx, id, part, state)
		})
	default:
		failOperations(operations, err)
		if IsHeld(err) {
			heldByOthers = selectHeldByOthers(operations, func(o *operation) bool { return slices.Contains(state.lockedOrdinals, o.mutation.Ordinal) })
		}
		if unlocked := selectUnlocked(operations, err, state.lockedOrdinals); len(unlocked) > 0 && len(unlocked) < len(operations) {
			failOperations(unlocked, nil)
			state.lockedOrdinals = nil
			c.sendWritePart(ctx, id, unlocked, state)
		}
	}
	// These have had no effect, and need a new ID.
	if heldByOthers = slices.DeleteFunc(heldByOthers, func(o *operation) bool { return !IsHeld(o.err) }); len(heldByOthers) > 0 {
		failOperations(heldByOthers, nil)
		c.sendWrites(ctx, heldByOthers, retryState{deadline: state.deadline, callDeadline: state.callDeadline, returnsRefusal: state.returnsRefusal})
	}
}

// selectAdjacentKeys returns the keys of operations that are nearest to that of center, on each side.
// A partition that owns center and any of operations owns one of them.
func selectAdjacentKeys(operations []*operation, center *operation) (keys [][]byte) {
	compare := func(a, b *operation) int {
		return cmp.Or(cmp.Compare(a.hash, b.hash), bytes.Compare(a.mutation.Key, b.mutation.Key))
	}
	sorted := slices.SortedFunc(slices.Values(operations), compare)
	index, _ := slices.BinarySearchFunc(sorted, center, compare)
	for _, o := range sorted[max(index-1, 0):min(index+1, len(sorted))] {
		keys = append(keys, o.mutation.Key)
	}
	return keys
}

// narrowPartRoute returns current, unless a reload of the directory has made that wider than the part's last route.
// A restore may have undone the split, and the parent would take this part for a duplicate of another.
func (s *retryState) narrowPartRoute(current *pb.Route) *pb.Route {
	last, interval := s.partRoute.GetPartition().Interval(), current.GetPartition().Interval()
	isWider := interval != last && interval.Intersect(last) == last
	if s.partRoute == nil || (current != nil && !isWider) {
		s.partRoute = current
	}
	return s.partRoute
}

// sendWriteRequest sends request under id, which it replaces if that has expired without effect.
// It returns errMultiplePartitions if locate does.
func (c *Client) sendWriteRequest(ctx context.Context, request *pb.WriteRequest, id *requestID, state *retryState,
	locate func() (*pb.Route, error)) (*pb.WriteResponse, error) {
	request.IsSequential, request.LockGeneration = c.callers.isSequential(), state.lockGeneration
	if state.callDeadline.endTime.IsZero() {
		state.callDeadline = c.newCallDeadline(ctx, time.Now())
	}
	method := wire.MethodWrite
	switch {
	case request.LockChange.IsUnlock():
		method = wire.MethodUnlock
	case hold.NeedsAdmin(request):
		method = wire.MethodRemoveHolds
	case request.NeedsLevel2():
		method = wire.MethodWriteLevel2
	}
	values := c.encodeValues(request)
	if !state.mayHaveEffect {
		c.adoptPartitionOffset(id, locate)
	}
	for renewalCount := 0; ; renewalCount++ {
		request.ClientId, request.Sequence, request.IssuedAt = c.id, id.sequence, id.issuedAtMs
		var e exchange[*pb.WriteResponse]
		e = exchange[*pb.WriteResponse]{
			client: c, kind: kindWrite, state: state, locate: locate, isBulk: request.IsBulk, isLarge: request.IsBulk || proto.Size(request) > 2*maxRequestSize,
			send: func(partitionID uint64, target wire.Target, done func(*pb.WriteResponse, error)) wire.StartedCall {
				request.PartitionId, request.GrantToken = partitionID, state.getGrantToken(partitionID)
				request.TimeoutMs, request.SilentNodeId = state.callDeadline.getTimeoutMs(), e.silentNodeID
				request.IsRedirected = len(e.failureCounts) > 0 || e.hasAvoidedLeader || pb.HasCode(state.lastErr, pb.Code_CODE_NOT_OWNER)
				return c.startWrite(method, target, request, values, done)
			},
		}
		response, err := runWithGrant(ctx, &e, request)
		if err == nil && request.GrantRequest != nil {
			return response, nil // The job has not used the partition yet.
		}
		if err == nil {
			return response, c.observeWrite(e.watermark)
		}
		// ErrNotAtomic holds for every attempt.
		if errors.Is(err, errMultiplePartitions) || errors.Is(err, ErrNotAtomic) {
			return nil, err
		}
		isExpired := pb.HasCode(err, pb.Code_CODE_REQUEST_EXPIRED)
		clockOffsetMs := pb.ToError(err).PartitionTime - time.Now().UnixMilli()
		if isExpired {
			c.recordClockOffset(request.PartitionId, clockOffsetMs)
			err = classifyError(err)
		}
		// Under a new ID, the write would take effect again if an earlier attempt already has.
		if state.mayHaveEffect {
			return nil, newOutcomeUnknownError(err)
		}
		if !isExpired {
			return nil, err
		}
		state.lastErr = err
		if renewalCount > 0 {
			select {
			case <-time.After(state.backoff.NextDelay(c.budget, err)):
			case <-ctx.Done(): // The next exchange reports it.
			}
		}
		// Meanwhile a partition with another clock may have changed the client's offset.
		*id = c.newRequestIDWithOffset(clockOffsetMs)
	}
}
