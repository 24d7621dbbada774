package kvclient

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sort"

	"github.com/telwick/telwick/internal/protocol/hold"
	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/position"
)

// ErrHeld reports a write that would change a key under a legal hold. It wraps ErrPermissionDenied.
var ErrHeld = fmt.Errorf("%w: held", ErrPermissionDenied)

// ErrHoldsUnsupported reports a cluster below feature level 2. It wraps ErrInvalidArgument.
var ErrHoldsUnsupported = fmt.Errorf("%w: the cluster has no legal holds", ErrInvalidArgument)

// IsHeld reports whether err is ErrHeld, and no earlier attempt can have applied.
func IsHeld(err error) bool { return errors.Is(err, ErrHeld) && !errors.Is(err, ErrOutcomeUnknown) }

// checkHeld returns ErrHeld if a hold has refused one of the mutations of r.
func (r *BatchResult) checkHeld() error {
	if count := len(r.Failures) - r.SkippedCount; count > 0 {
		return fmt.Errorf("%w: the keys of %d mutations are under a legal hold, and only those are refused", ErrHeld, count)
	}
	return nil
}

// selectUnheld fails the operations whose ordinals a hold has refused, and returns the others.
func selectUnheld(operations []*operation, heldOrdinals []uint32) (unheld []*operation) {
	for _, o := range operations {
		if _, isHeld := slices.BinarySearch(heldOrdinals, o.mutation.Ordinal); isHeld {
			o.err = ErrHeld
		} else {
			unheld = append(unheld, o)
		}
	}
	return unheld
}

// removalBatchCount bounds the holds that RemoveCase has in memory.
const removalBatchCount = 1 << 18

// AddHolds returns once every partition enforces holds, which it reorders. It is not atomic, and can be repeated after an error.
func (c *Client) AddHolds(ctx context.Context, holds []hold.Hold) error {
	return Writer{Client: c}.AddHolds(ctx, holds)
}

// AddHolds is Client.AddHolds.
func (w Writer) AddHolds(ctx context.Context, holds []hold.Hold) error {
	return w.changeHolds(ctx, holds, false)
}

// RemoveHolds is the inverse of AddHolds. It needs the admin role.
func (w Writer) RemoveHolds(ctx context.Context, holds []hold.Hold) error {
	return w.changeHolds(ctx, holds, true)
}

// RemoveCase removes the holds of a case, and returns their number. It needs the admin role. It is not atomic, and can be repeated after an error.
// With an error, it counts the holds that are known to be removed.
func (c *Client) RemoveCase(ctx context.Context, caseID string) (removedCount int, err error) {
	if err := hold.ValidateCase(caseID); err != nil {
		return 0, classifyError(err)
	}
	hasEffect := false
	for query := (HoldQuery{Interval: position.All(), Case: caseID}); !query.Interval.IsEmpty(); {
		page, err := c.CollectHolds(ctx, query, removalBatchCount)
		if err == nil {
			err = c.RemoveHoldPage(ctx, page)
		}
		if err != nil {
			return removedCount, markOutcomeUnknown(err, hasEffect)
		}
		hasEffect = hasEffect || len(page.Holds)+len(page.Inherited) > 0
		removedCount, query.Interval.Start = removedCount+len(page.Holds), page.Interval.End
	}
	return removedCount, nil
}

// RemoveHoldPage removes the holds of page, whoever has added them. An inherited one can be all that an interrupted change has left.
func (c *Client) RemoveHoldPage(ctx context.Context, page HoldPage) error {
	holds := slices.Concat(page.Inherited, page.Holds)
	for i := range holds {
		holds[i].SourceID = 0
	}
	return Writer{Client: c}.RemoveHolds(ctx, holds)
}

func (w Writer) changeHolds(ctx context.Context, holds []hold.Hold, isRemoval bool) error {
	for _, h := range holds {
		if err := h.Validate(); err != nil {
			return classifyError(err)
		}
	}
	if len(holds) == 0 {
		return nil
	}
	c := w.Client
	if err := c.CheckHoldsAreSupported(ctx); err != nil {
		return err
	}
	requests, ctx := w.newWriteGroup(ctx, c.GetFanOut())
	holds = hold.Sort(holds)
	// inherited has the prefix holds that reach into the next partition.
	var inherited []hold.Hold
	for part := range c.divideByRoute(position.All()) {
		count := sort.Search(len(holds), func(i int) bool { return !holds[i].Interval().Start.Less(part.End) })
		overlapping := holds[:count:count]
		if len(inherited) > 0 {
			overlapping = append(inherited, overlapping...)
		}
		holds, inherited = holds[count:], nil
		for _, h := range overlapping {
			if h.IsPrefix && part.End.Less(h.Interval().End) {
				inherited = append(inherited, h)
			}
		}
		requests.start(func() { requests.sendHoldChanges(ctx, part, overlapping, isRemoval) })
	}
	return requests.wait()
}

// sendHoldChanges applies sorted holds, which overlap part, one request at a time.
func (g *writeGroup) sendHoldChanges(ctx context.Context, part position.Interval, holds []hold.Hold, isRemoval bool) {
	for chunk := range slices.Chunk(holds, hold.MaxChangeCount) {
		hull := chunk[0].Interval()
		for _, h := range chunk[1:] {
			hull.End = position.Max(hull.End, h.Interval().End)
		}
		newRequest := func(owned position.Interval) *pb.WriteRequest {
			change := &pb.HoldChange{Start: owned.Start.Encode(), End: owned.End.Encode(), IsRemoval: isRemoval}
			for _, h := range chunk {
				if h.Interval().Overlaps(owned) {
					change.Holds = hold.Append(change.Holds, h)
				}
			}
			return &pb.WriteRequest{HoldChange: change, IsBulk: len(holds) > hold.MaxChangeCount}
		}
		g.writeInterval(ctx, hull.Intersect(part), newRequest, func(*pb.WriteResponse) {})
	}
}

// CheckHoldsAreSupported returns ErrHoldsUnsupported below feature level 2.
func (c *Client) CheckHoldsAreSupported(ctx context.Context) error {
	return c.requireLevel2(ctx, "a legal hold", ErrHoldsUnsupported)
}
