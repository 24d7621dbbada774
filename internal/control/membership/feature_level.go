package membership

import (
	"context"
	"errors"
	"log/slog"
	"time"

	"golang.org/x/time/rate"

	"github.com/telwick/telwick/internal/base/wakeup"
	"github.com/telwick/telwick/internal/control/identity"
	"github.com/telwick/telwick/internal/protocol/directory"
	"github.com/telwick/telwick/internal/protocol/pb"
)

const (
	saveRetryDelay     = time.Second
	refusalLogInterval = 10 * time.Second
)

// featureGuard stores the cluster's feature levels, and keeps out the nodes below them.
type featureGuard struct {
	identity *identity.Store
	table    *directory.Table
	logger   *slog.Logger
	// updateSignal follows a directory update with levels that the identity file lacks.
	updateSignal wakeup.Signal
	refusalLog   *rate.Limiter
}

func newFeatureGuard(store *identity.Store, table *directory.Table, logger *slog.Logger) *featureGuard {
	return &featureGuard{
		identity: store, table: table, logger: logger, updateSignal: wakeup.NewSignal(), refusalLog: rate.NewLimiter(rate.Every(refusalLogInterval), 1),
	}
}

func (g *featureGuard) observeUpdate(update *pb.DirectoryUpdate) {
	if !g.identity.GetState().FeatureLevels.Includes(update.FeatureLevels) {
		g.updateSignal.Notify()
	}
}

// run copies the directory's levels to the identity file until ctx ends, or until it returns identity.ErrOutdatedBinary.
func (g *featureGuard) run(ctx context.Context) error {
	for ctx.Err() == nil {
		err := g.identity.RaiseFeatureLevels(g.table.GetFeatureLevels())
		if errors.Is(err, identity.ErrOutdatedBinary) {
			return err
		}
		if err != nil {
			g.logger.Warn("cannot save the feature level", "error", err)
			_ = wakeup.Sleep(ctx, saveRetryDelay) // The loop's condition checks ctx.
			continue
		}
		select {
		case <-g.updateSignal:
		case <-ctx.Done():
		}
	}
	return nil
}

// admit refuses a peer whose binary is too old. If the peer may send formats that this data
// directory does not require yet, as after a restore from an old copy, it stores the peer's levels first.
func (g *featureGuard) admit(remote *pb.Identity) error {
	stored := g.identity.GetState().FeatureLevels
	if err := stored.CheckSupport(remote.Address, remote.SupportedFeatureLevel); err != nil {
		if g.refusalLog.Allow() {
			g.logger.Warn("refusing a peer", "peer_node_id", remote.NodeId, "error", err)
		}
		return err
	}
	if remote.FeatureLevels.GetActive() <= stored.GetRequired() {
		return nil
	}
	return g.identity.RaiseFeatureLevels(remote.FeatureLevels)
}
