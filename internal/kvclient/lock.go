package kvclient

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/telwick/telwick/internal/base/wakeup"
	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/internal/protocol/watermark"
	"github.com/telwick/telwick/position"
)

// SetLockGeneration makes every later write apply only where generation holds the lock. No write may be in progress.
func (c *Client) SetLockGeneration(generation uint64) { c.lockGeneration.Store(generation) }

// SetWriteGuard makes the client call guard before each attempt of a write, retries included. Its error ends that write. Nil removes it.
func (c *Client) SetWriteGuard(guard func() error) { c.writeGuard.Store(&guard) }

func (c *Client) checkWriteGuard() error {
	if guard := c.writeGuard.Load(); guard != nil && *guard != nil {
		return (*guard)()
	}
	return nil
}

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
	requests, ctx := errgroup.WithContext(ctx)
	requests.SetLimit(c.GetFanOut())
	var hasConflict atomic.Bool
	for _, lock := range locks {
		next := getNext(lock)
		requests.Go(func() error {
			err := c.replaceLock(ctx, lock, next, 0)
			if errors.Is(err, ErrConditionFailed) {
				hasConflict.Store(true)
				return nil
			}
			return err
		})
	}
	err := requests.Wait()
	if err == nil && hasConflict.Load() {
		return ErrConditionFailed
	}
	return err
}

// GetClientID returns the ID that the client's write requests carry.
func (c *Client) GetClientID() uint64 { return c.id }

// HasAdoptedClock reports whether a write may carry the clock of a partition. The write guard sees it before the first such request.
func (c *Client) HasAdoptedClock() bool { return c.hasAdoptedClock.Load() }

// maxFencedClockLead is how far the clock that a fenced client has adopted may lead that of another node.
const maxFencedClockLead = 5 * time.Second

// FenceClient makes the partitions of interval refuse each request that clientID has issued and they have not applied, however
// late it arrives. That client must have run on this machine, and must issue no more. hasAdoptedClock is its HasAdoptedClock.
func (c *Client) FenceClient(ctx context.Context, clientID uint64, hasAdoptedClock bool, interval position.Interval) error {
	// An evicted fence refuses only the requests that were issued before it, so every clock must first pass those.
	if hasAdoptedClock {
		if err := wakeup.Sleep(ctx, maxFencedClockLead); err != nil {
			return err
		}
	}
	requests, ctx := errgroup.WithContext(ctx)
	requests.SetLimit(c.GetFanOut())
	for part := range c.divideByRoute(interval) {
		noLock := new(pb.WriteLock).WithInterval(part)
		requests.Go(func() error {
			if err := c.replaceLock(ctx, noLock, noLock, clientID); !errors.Is(err, ErrConditionFailed) { // A lock stays, and the fence applies.
				return err
			}
			return nil
		})
	}
	return requests.Wait()
}

// replaceLock sends one request to each partition that owns a part of expected by now. Each is a fence unless fencedClientID is 0.
func (c *Client) replaceLock(ctx context.Context, expected, next *pb.WriteLock, fencedClientID uint64) (conflict error) {
	state := c.newRetryState()
	for rest := expected.Interval(); !rest.IsEmpty(); {
		part := rest
		if route, owned := c.table.LocateInterval(rest.Start); route != nil {
			part = rest.Intersect(owned)
		}
		change := &pb.LockChange{ExpectedState: expected.State, ExpectedGeneration: expected.Generation, Next: next.WithInterval(part)}
		request := &pb.WriteRequest{LockChange: change}
		if fencedClientID != 0 {
			request.ClientId, request.Sequence = fencedClientID, pb.FenceSequence
		}
		response, err := c.sendWriteRequest(ctx, request, new(c.newRequestID()), &state, func() (*pb.Route, error) {
			return c.locateInterval(part)
		})
		switch {
		case errors.Is(err, errMultiplePartitions):
			continue
		case err != nil:
			return err
		case len(response.FailedOrdinals) > 0:
			conflict = ErrConditionFailed
		}
		rest.Start, state = part.End, c.newRetryState()
	}
	return conflict
}

// locateInterval returns the route that owns all of interval, nil if none is known, or errMultiplePartitions.
func (c *Client) locateInterval(interval position.Interval) (*pb.Route, error) {
	route, owned := c.table.LocateInterval(interval.Start)
	if route != nil && owned.End.Less(interval.End) {
		return nil, errMultiplePartitions
	}
	return route, nil
}

// selectUnlocked returns the independent operations that a partition has refused only for the other keys of their request.
func selectUnlocked(operations []*operation, lockedOrdinals []uint32) []*operation {
	if len(lockedOrdinals) == 0 {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(operations), func(o *operation) bool {
		return !o.isIndependent || slices.Contains(lockedOrdinals, o.mutation.Ordinal)
	})
}
