package membership

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/telwick/telwick/internal/protocol/feature"
	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/internal/protocol/rpc"
	"github.com/telwick/telwick/internal/protocol/wire"
)

// This build always writes the formats of feature level 1. It opens stored data of level 0, but
// never runs beside an executable that still uses that level.

// ErrLevel0Peer reports a running member that is too old for a rolling upgrade. It needs the operator.
var ErrLevel0Peer = errors.New("a rolling upgrade needs release 0.3.0 at feature level 1")

// checkLevel0Peer returns an error that wraps ErrLevel0Peer if neither this node nor remote shows that the cluster has left level 0.
func (g *featureGuard) checkLevel0Peer(remote *pb.Identity) error {
	if g.identity.GetFeatureLevel() >= feature.Level1 || remote.FeatureLevels.GetRequired() > 0 || feature.Level(remote.SupportedFeatureLevel) > feature.Level1 {
		return nil
	}
	return fmt.Errorf("%w, and node %d at %s runs at level 0; upgrade every node to 0.3.0 and run `telwick cluster set max-feature-level auto` with it, "+
		"or stop all nodes before you start this release", ErrLevel0Peer, remote.NodeId, remote.Address)
}

// leaveLevel0 stores level 1 in a data directory of level 0, unless one of peers still runs at level 0.
// The earlier release then still opens the directory.
func (g *featureGuard) leaveLevel0(ctx context.Context, dialer *wire.Dialer, peers []wire.Target) error {
	if g.identity.GetFeatureLevel() >= feature.Level1 {
		return nil
	}
	dialContext, cancel := context.WithTimeout(ctx, checkInTimeout)
	defer cancel()
	_, errs := rpc.CallEach(peers, func(peer wire.Target) (struct{}, error) {
		conn, err := dialer.Dial(dialContext, wire.Target{Address: peer.Address}, pb.Channel_CHANNEL_CALL)
		if err != nil {
			return struct{}{}, nil // If that member runs, its later handshakes raise its level or are refused.
		}
		defer conn.Close()
		if conn.Remote().NodeId == 0 {
			return struct{}{}, nil
		}
		return struct{}{}, g.checkLevel0Peer(conn.Remote())
	})
	if err := cmp.Or(append(errs, ctx.Err())...); err != nil {
		return err
	}
	return g.identity.RaiseFeatureLevels(&pb.FeatureLevels{Required: uint32(feature.Level1), Active: uint32(feature.Level1)})
}
