package kvclient

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/telwick/telwick/internal/protocol/pb"
)

const (
	// maxRejectionTime is how long nodes may reject a route without offering a newer one.
	maxRejectionTime      = 2 * time.Second
	minReloadInterval     = 10 * time.Second
	maxRejectedRouteCount = 1024
)

// reloadTrigger finds routes that are newer than the cluster's, as after a restore of every disk. No reply replaces those.
type reloadTrigger struct {
	// isDirectoryOlder is set if the last lookup had a lower version than the table.
	isDirectoryOlder atomic.Bool

	mu                  sync.Mutex
	firstRejectionTimes map[*pb.Descriptor]time.Time
	reloadTime          time.Time
}

// recordFailure reports whether to reload the directory after err, which supplied no newer route than used.
// isUnreachable says that no replica of used answers. Its nodes may have joined after the snapshot of a restore.
func (d *reloadTrigger) recordFailure(used *pb.Descriptor, err error, isUnreachable bool) (shouldReload bool) {
	hasOlderRoute := slices.ContainsFunc(pb.ToError(err).Routes, func(route *pb.Route) bool { return route.GetPartition().GetEpoch() < used.Epoch })
	if !hasOlderRoute && !isUnreachable && !pb.HasCode(err, pb.Code_CODE_NOT_OWNER) && !d.isDirectoryOlder.Load() {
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
	c.reloads.mu.Lock()
	defer c.reloads.mu.Unlock()
	if time.Since(c.reloads.reloadTime) >= minReloadInterval {
		c.reloads.reloadTime = time.Now()
		go c.reloadDirectory()
	}
}

// reloadDirectory gives the client the routes that a new one would get.
func (c *Client) reloadDirectory() {
	ctx, cancel := context.WithTimeout(c.lifetime, minReloadInterval)
	defer cancel()
	_ = c.discovery.ReloadDirectory(ctx, c.calls, c.listLookupTargets()) // No call waits for it, and further rejections repeat it.
}
