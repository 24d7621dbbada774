package client

import (
	"context"
	"fmt"
	"iter"

	"github.com/telwick/telwick/internal/kvclient"
	"github.com/telwick/telwick/internal/protocol/hold"
	"github.com/telwick/telwick/position"
)

// Hold is a legal hold on one key, or on every key under a prefix. A covered key can be created, and
// can then be neither overwritten nor deleted: see ErrHeld.
type Hold struct {
	// Case holds 1 to 256 bytes of printable UTF-8. A key stays held while a hold of any case covers it.
	Case string
	// Exactly one of Key and Prefix is set. Prefix must start with a whole {tag}.
	Key, Prefix []byte
}

// AddHolds returns once the cluster enforces holds. It is not atomic: after
// ErrOutcomeUnknown, some may apply. Repeating it changes nothing.
func (c *Client) AddHolds(ctx context.Context, holds ...Hold) (err error) {
	converted := make([]hold.Hold, len(holds))
	for i, h := range holds {
		if converted[i], err = hold.New(h.Case, h.Key, h.Prefix); err != nil {
			return fmt.Errorf("%w: hold %d: %w", ErrInvalidArgument, i, err)
		}
	}
	return c.inner.AddHolds(ctx, converted)
}

// RemoveHolds removes every hold of a case, and returns their number. It needs the admin role. It is not
// atomic: repeat it after an error. Only ErrOutcomeUnknown can follow the removal of some.
func (c *Client) RemoveHolds(ctx context.Context, caseID string) (removedCount int, err error) {
	return c.inner.RemoveCase(ctx, caseID)
}

// ListHolds yields the holds of a case, or all of them if caseID is empty, in position order. It ends after an error.
func (c *Client) ListHolds(ctx context.Context, caseID string) iter.Seq2[Hold, error] {
	return func(yield func(Hold, error) bool) {
		for h, err := range c.inner.ListHolds(ctx, kvclient.HoldQuery{Interval: position.All(), Case: caseID}) {
			converted := Hold{Case: h.Case}
			converted.Key, converted.Prefix = h.GetKeyOrPrefix()
			if !yield(converted, err) {
				return
			}
		}
	}
}
