package kvclient

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"

	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/internal/protocol/watermark"
	"github.com/telwick/telwick/position"
)

// FetchLocks returns locks that cover interval, in order, and reports whether any partition there is
// read-only. No lock spans two partitions.
func (c *Client) FetchLocks(ctx context.Context, interval position.Interval) (locks []*pb.WriteLock, isReadOnly bool, err error) {
	err = c.queryPartitions(ctx, []position.Interval{interval}, true, func(w watermark.Watermark, response *pb.GetResponse) {
		locks, isReadOnly = append(locks, pb.CoverWithLocks(response.Locks, w.Interval)...), isReadOnly || w.IsReadOnly
	})
	slices.SortFunc(locks, func(a, b *pb.WriteLock) int { return a.Interval().Start.Compare(b.Interval().Start) })
	return locks, isReadOnly, err
}

// ReplaceLocks replaces each of locks, which are from FetchLocks, with the result of getNext in the same
// interval. It is not atomic. If a lock has changed meanwhile, it leaves that one, replaces the others,
// and returns ErrConditionFailed.
func (c *Client) ReplaceLocks(ctx context.Context, locks []*pb.WriteLock, getNext func(*pb.WriteLock) *pb.WriteLock) error {
	return c.changeLocks(ctx, locks, getNext, false)
}

// SetLockGeneration is ReplaceLocks for only the generation: it keeps what a holder has stored since FetchLocks. It needs feature level 3.
func (c *Client) SetLockGeneration(ctx context.Context, locks []*pb.WriteLock, generation uint64) error {
	return c.changeLocks(ctx, locks, func(lock *pb.WriteLock) *pb.WriteLock {
		return &pb.WriteLock{State: lock.State, JobName: lock.JobName, Generation: generation}
	}, true)
}

func (c *Client) changeLocks(ctx context.Context, locks []*pb.WriteLock, getNext func(*pb.WriteLock) *pb.WriteLock, changesOnlyGeneration bool) error {
	requests, ctx := Writer{Client: c}.newWriteGroup(ctx, c.GetFanOut())
	var hasConflict atomic.Bool
	for _, lock := range locks {
		next := getNext(lock)
		newRequest := func(part position.Interval) *pb.WriteRequest {
			return &pb.WriteRequest{LockChange: &pb.LockChange{
				ExpectedState: lock.State, ExpectedGeneration: lock.Generation, Next: next.WithInterval(part), ChangesOnlyGeneration: changesOnlyGeneration,
			}}
		}
		requests.start(func() {
			requests.writeInterval(ctx, lock.Interval(), newRequest, func(response *pb.WriteResponse) {
				if len(response.FailedOrdinals) > 0 {
					hasConflict.Store(true)
				}
			})
		})
	}
	err := requests.wait()
	if err == nil && hasConflict.Load() {
		return ErrConditionFailed
	}
	return err
}

// ListKnownPartitions returns the bounds of the cached routes that overlap intervals, and of the gaps between those, in order.
func (c *Client) ListKnownPartitions(intervals *position.Set) (partitions []position.Interval) {
	for _, interval := range intervals.Intervals() {
		for part := range c.divideByRoute(interval) {
			_, bounds := c.table.LocateInterval(part.Start)
			partitions = append(partitions, bounds)
		}
	}
	return slices.Compact(partitions)
}

// ReleaseLock marks the held lock of generation as finished, wherever interval has it.
func (c *Client) ReleaseLock(ctx context.Context, interval position.Interval, generation uint64) error {
	locks, _, err := c.FetchLocks(ctx, interval)
	if err != nil {
		return err
	}
	held := slices.DeleteFunc(locks, func(lock *pb.WriteLock) bool { return !lock.IsHeld() || lock.Generation != generation })
	return c.ReplaceLocks(ctx, held, func(lock *pb.WriteLock) *pb.WriteLock { return lock.WithState(pb.LockState_LOCK_STATE_FINISHED) })
}

// writeToEachOwner sends the result of newRequest to each partition that owns a part of interval by now.
func (w Writer) writeToEachOwner(ctx context.Context, interval position.Interval, newRequest func(part position.Interval) *pb.WriteRequest,
	handleResponse func(*pb.WriteRequest, *pb.WriteResponse)) error {
	c, state := w.Client, w.newRetryState()
	for rest := interval; !rest.IsEmpty(); {
		part := rest
		if route, owned := c.table.LocateInterval(rest.Start); route != nil {
			part = rest.Intersect(owned)
		}
		request := newRequest(part)
		response, err := c.sendWriteRequest(ctx, request, new(c.newRequestID()), &state, func() (*pb.Route, error) { return c.locateInterval(part) })
		if errors.Is(err, errMultiplePartitions) {
			continue
		} else if err != nil {
			return err
		}
		handleResponse(request, response)
		rest.Start, state = part.End, w.newRetryState()
	}
	return nil
}

// locateInterval returns the route that owns all of interval, nil if none is known, or errMultiplePartitions.
func (c *Client) locateInterval(interval position.Interval) (*pb.Route, error) {
	route, owned := c.table.LocateInterval(interval.Start)
	if route != nil && owned.End.Less(interval.End) {
		return nil, errMultiplePartitions
	}
	return route, nil
}

// selectUnlocked returns the operations to send again after refusal, which is only for the keys with lockedOrdinals.
// A lock stops a whole batch, and a hold only its own keys.
func selectUnlocked(operations []*operation, refusal error, lockedOrdinals []uint32) []*operation {
	if len(lockedOrdinals) == 0 {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(operations), func(o *operation) bool {
		return (!o.isIndependent && !errors.Is(refusal, ErrHeld)) || slices.Contains(lockedOrdinals, o.mutation.Ordinal)
	})
}
