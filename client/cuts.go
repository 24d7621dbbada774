package client

import (
	"context"
	"time"

	"github.com/telwick/telwick/internal/kvclient"
)

// DefaultCutTTL is the TTL of a cut for which none is given.
const DefaultCutTTL = time.Hour

// Cut is a state of the cluster that scans can read through ScanOptions.Cut: if write B was sent after
// write A was acknowledged or read, and B is in the cut, then so is A.
type Cut struct {
	ID string `json:"id"`
	// Time and Expires are from the median of the nodes' clocks.
	Time    time.Time `json:"time"`
	Expires time.Time `json:"expires"`
}

// CutOptions describes a new cut. The zero value holds every key for DefaultCutTTL.
type CutOptions struct {
	// TTL is how long the cut lasts unless it is renewed: from a second up to the setting max-cut-age.
	TTL time.Duration
	// Prefix, if it contains a whole {tag}, limits the cut to the keys that start with it. Only their leaders pause.
	Prefix []byte
}

func convertCut(inner kvclient.Cut) Cut {
	return Cut{ID: inner.ID, Time: inner.Time, Expires: inner.Expires}
}

// CreateCut returns a cut that holds every write that was acknowledged before the call. It outlasts splits,
// moves and the loss of any one node. It fails with ErrDiskFull if the nodes have no room for it.
func (c *Client) CreateCut(ctx context.Context, options CutOptions) (Cut, error) {
	cut, err := c.inner.CreateCut(ctx, kvclient.CutOptions{TTL: options.TTL, Prefix: options.Prefix})
	return convertCut(cut), err
}

// RenewCut makes a cut last for ttl from now, as CutOptions.TTL does. It fails with ErrCutLost if the cut has ended.
func (c *Client) RenewCut(ctx context.Context, id string, ttl time.Duration) (Cut, error) {
	cut, err := c.inner.RenewCut(ctx, id, ttl)
	return convertCut(cut), err
}

// DeleteCut releases a cut and its disk space. It also succeeds if the cut has already ended.
func (c *Client) DeleteCut(ctx context.Context, id string) error { return c.inner.DeleteCut(ctx, id) }

// ListCuts returns the cuts that have not expired, oldest first.
func (c *Client) ListCuts(ctx context.Context) (cuts []Cut, err error) {
	listed, err := c.inner.ListCuts(ctx)
	for _, cut := range listed {
		cuts = append(cuts, convertCut(cut))
	}
	return cuts, err
}
