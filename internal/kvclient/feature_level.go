package kvclient

import (
	"context"

	"github.com/telwick/telwick/internal/protocol/feature"
)

// requireLevel2 keeps the requests of operation from the nodes of an earlier release, with an error that wraps class.
// It trusts only a fresh directory that says no.
func (c *Client) requireLevel2(ctx context.Context, operation string, class error) error {
	for state := c.newRetryState(); c.GetFeatureLevel() < feature.Level2; {
		if err := c.waitForLookup(ctx, &state); err != nil {
			return err
		}
		if err := c.GetFeatureLevel().Require(feature.Level2, operation); err != nil && state.lastErr == nil {
			return wrapf(class, "%v", err)
		}
	}
	return nil
}
