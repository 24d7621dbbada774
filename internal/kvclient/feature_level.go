package kvclient

import (
	"cmp"
	"context"

	"github.com/telwick/telwick/internal/protocol/feature"
	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/internal/protocol/rpc"
	"github.com/telwick/telwick/internal/protocol/wire"
)

// requireLevel2 keeps the requests of operation from the nodes of an earlier release, with an error that wraps class.
// The directory of one node can have any age, so that error needs the answers of all nodes.
func (c *Client) requireLevel2(ctx context.Context, operation string, class error) error {
	for state := c.newRetryState(); c.GetFeatureLevel() < feature.Level2; {
		if err := c.waitForLookup(ctx, &state); err != nil {
			return err
		}
		if state.lastErr != nil || c.GetFeatureLevel() >= feature.Level2 {
			continue
		}
		lookupErr := c.lookUpLevelOnEachNode(ctx, feature.Level2)
		switch err := c.GetFeatureLevel().Require(feature.Level2, operation); {
		case err == nil:
		case lookupErr == nil:
			return wrapf(class, "%v", err)
		default:
			state.lastErr = pb.Errorf(pb.Code_CODE_UNAVAILABLE, "%v; a node that may know a higher level has not answered: %v", err, lookupErr)
		}
	}
	return nil
}

// HasReachedLevel reports whether the client, or any node that answers, knows that the cluster has level.
func (c *Client) HasReachedLevel(ctx context.Context, level feature.Level) bool {
	if c.GetFeatureLevel() < level {
		_ = c.lookUpLevelOnEachNode(ctx, level) // One node's answer suffices.
	}
	return c.GetFeatureLevel() >= level
}

// lookUpLevelOnEachNode applies the directory of each node until one has level, and returns the first error.
func (c *Client) lookUpLevelOnEachNode(ctx context.Context, level feature.Level) error {
	ctx, cancel := context.WithTimeout(ctx, min(c.timeout, c.getAttemptTimeout()))
	defer cancel()
	_, errs := rpc.CallEach(c.table.ListNodes(), func(node *pb.NodeRecord) (lookup rpc.Lookup, err error) {
		if !node.IsRemoved() {
			lookup, err = c.discovery.RefreshDirectory(ctx, c.calls, []wire.Target{c.getTarget(node)}, nil)
		}
		if c.GetFeatureLevel() >= level {
			cancel()
		}
		return lookup, err
	})
	return cmp.Or(errs...)
}
