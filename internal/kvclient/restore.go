package kvclient

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/internal/protocol/wire"
	"github.com/telwick/telwick/position"
)

const (
	// maxRejectionTime is how long nodes may reject a route without offering a newer one.
	maxRejectionTime      = 2 * time.Second
	minReloadInterval     = 10 * time.Second
	maxRejectedRouteCount = 1024
)

// restoreDetector suspects a restore of every disk, after which the client's routes and recovery
// epochs are newer than the cluster's, so that no reply replaces them.
type restoreDetector struct {
	// isDirectoryOlder is set if the last lookup had a lower version than the table.
	isDirectoryOlder atomic.Bool

	mu                  sync.Mutex
	firstRejectionTimes map[*pb.Descriptor]time.Time
	reloadTime          time.Time
}

// recordFailure reports whether to reload the directory after err, which supplied no newer route than used.
func (d *restoreDetector) recordFailure(used *pb.Descriptor, err error) (shouldReload bool) {
	hasOlderRoute := slices.ContainsFunc(pb.ToError(err).Routes, func(route *pb.Route) bool { return route.GetPartition().GetEpoch() < used.Epoch })
	if !hasOlderRoute && !pb.HasCode(err, pb.Code_CODE_NOT_OWNER) && !errors.Is(err, errBeforeRecovery) && !d.isDirectoryOlder.Load() {
		return false
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.firstRejectionTimes == nil || len(d.firstRejectionTimes) > maxRejectedRouteCount {
		d.firstRejectionTimes = map[*pb.Descriptor]time.Time{}
	}
	if d.firstRejectionTimes[used].IsZero() {
		d.firstRejectionTimes[used] = time.Now()
	}
	if time.Since(d.firstRejectionTimes[used]) < maxRejectionTime || time.Since(d.reloadTime) < minReloadInterval {
		return false
	}
	d.firstRejectionTimes, d.reloadTime = nil, time.Now()
	return true
}

// reloadIfRecoveryUndone follows an accepted reply with recoveryEpoch. If that precedes the recovery of used,
// a restore has undone it, and the other cached routes are outdated too.
func (c *Client) reloadIfRecoveryUndone(used *pb.Descriptor, recoveryEpoch uint64) {
	if recoveryEpoch >= used.RecoveryEpoch {
		return
	}
	c.restores.mu.Lock()
	defer c.restores.mu.Unlock()
	if time.Since(c.restores.reloadTime) >= minReloadInterval {
		c.restores.reloadTime = time.Now()
		go c.reloadDirectory(used.Interval())
	}
}

// reloadDirectory gives the client the routes that a new one would get. It then queries the partitions of
// interval, because only a read reaches every replica, and so any witness of a recovery.
func (c *Client) reloadDirectory(interval position.Interval) {
	ctx, cancel := context.WithTimeout(c.lifetime, minReloadInterval)
	defer cancel()
	if c.discovery.ReloadDirectory(ctx, c.calls, c.listLookupTargets()) == nil {
		c.recoveries.addRoutes(c.table.ListRecoveredRoutes())
		var queries sync.WaitGroup
		defer queries.Wait()
		queries.Go(func() { c.forgetUndoneRecoveries(ctx) })
		_, _ = c.FetchWatermarks(ctx, interval) // No call waits for it, and further rejections repeat it.
	}
}

// forgetUndoneRecoveries asks the witnesses of each recovery that the routes lack. After a restore they may have no replica there.
func (c *Client) forgetUndoneRecoveries(ctx context.Context) {
	var queries errgroup.Group
	queries.SetLimit(minFanOut)
	for recoveryEpoch, positions := range c.recoveries.clonePositions() {
		for _, interval := range positions.Intervals() {
			for _, known := range c.ListKnownWatermarks(interval) {
				queries.Go(func() error {
					if queryTime := time.Now(); known.RecoveryEpoch < recoveryEpoch && c.isRecoveryUndone(ctx, recoveryEpoch, known.Interval) {
						c.recoveries.removeUnlessSeenSince(recoveryEpoch, known.Interval, queryTime)
					}
					return nil
				})
			}
		}
	}
	_ = queries.Wait() // No query returns an error.
}

// isRecoveryUndone reports whether every witness redirects to a route from before the recovery. A silent one may still have the recovered replica.
func (c *Client) isRecoveryUndone(ctx context.Context, recoveryEpoch uint64, interval position.Interval) (isUndone bool) {
	isRecovered := func(route *pb.Route) bool { return route.GetPartition().GetRecoveryEpoch() >= recoveryEpoch }
	for _, nodeID := range c.recoveries.listWitnesses(recoveryEpoch, interval) {
		node := c.table.GetNode(nodeID)
		if node == nil {
			return false
		}
		_, err := wire.MethodGet.Call(ctx, c.calls, c.getTarget(node), &pb.GetRequest{WatermarkPosition: interval.Start.Encode()})
		isUndone = pb.HasCode(err, pb.Code_CODE_NOT_OWNER) && len(pb.ToError(err).Routes) > 0 && !slices.ContainsFunc(pb.ToError(err).Routes, isRecovered)
		if !isUndone {
			break
		}
	}
	return isUndone
}
