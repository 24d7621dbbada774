package membership

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/internal/protocol/rpc"
	"github.com/telwick/telwick/internal/protocol/wire"
)

// This build always writes the formats of its lowest feature level. It opens stored data of any lower
// level, but never runs beside an executable that still uses one.

// ErrPeerLevelTooLow reports a running member that is too old for a rolling upgrade. It needs the operator.
var ErrPeerLevelTooLow = errors.New("a rolling upgrade needs release 0.4.0 at feature level 2")

// checkPeerLevel returns an error that wraps ErrPeerLevelTooLow if neither this node nor remote shows that the cluster has reached the lowest level.
func (g *featureGuard) checkPeerLevel(remote *pb.Identity) error {
	lowestLevel := g.identity.GetLowestFeatureLevel()
	if uint32(g.identity.GetFeatureLevel()) >= lowestLevel || remote.FeatureLevels.GetRequired() >= lowestLevel || remote.SupportedFeatureLevel > lowestLevel {
		return nil
	}
	return fmt.Errorf("%w, and node %d at %s runs at level %d; upgrade every node to 0.4.0 and run `telwick cluster set max-feature-level auto` with it, "+
		"or stop all nodes before you start this release", ErrPeerLevelTooLow, remote.NodeId, remote.Address, remote.FeatureLevels.GetActive())
}

// raiseToLowestLevel stores the lowest level in a data directory of a lower one, unless one of peers still runs below it.
// The earlier release then still opens the directory.
func (g *featureGuard) raiseToLowestLevel(ctx context.Context, dialer *wire.Dialer, peers []wire.Target) error {
	lowestLevel := g.identity.GetLowestFeatureLevel()
	if uint32(g.identity.GetFeatureLevel()) >= lowestLevel {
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
		return struct{}{}, g.checkPeerLevel(conn.Remote())
	})
	if err := cmp.Or(append(errs, ctx.Err())...); err != nil {
		return err
	}
	return g.identity.RaiseFeatureLevels(&pb.FeatureLevels{Required: lowestLevel, Active: lowestLevel})
}
