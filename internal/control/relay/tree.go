package relay

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/internal/protocol/wire"
)

// listAncestors returns the path from selfID to the root of the relay tree, both excluded. nodeIDs
// is the tree in breadth-first order, and its root is the controller, wherever that runs. A node
// that joins or goes down changes no other node's position.
func listAncestors(nodeIDs []uint64, selfID uint64) (ancestors []uint64) {
	index, _ := slices.BinarySearch(nodeIDs, selfID)
	for index >= Fanout {
		index = index/Fanout - 1
		ancestors = append(ancestors, nodeIDs[index])
	}
	return ancestors
}

func hasChildren(nodeIDs []uint64, selfID uint64) bool {
	index, _ := slices.BinarySearch(nodeIDs, selfID)
	return (index+1)*Fanout < len(nodeIDs)
}

// listSources returns the nodes to watch that are up, best first: the ancestors, two other nodes at
// the top of the tree, and the controller.
func (r *Relay) listSources() []uint64 {
	selfID, nodeIDs := r.identity.GetNodeID(), r.ListNodeIDs()
	sources := listAncestors(nodeIDs, selfID)
	if len(sources) > 0 {
		topIndex := slices.Index(nodeIDs, sources[len(sources)-1])
		offset := int(selfID % (Fanout - 2))
		sources = append(sources, nodeIDs[(topIndex+offset+1)%Fanout], nodeIDs[(topIndex+offset+2)%Fanout])
	}
	return slices.DeleteFunc(append(sources, r.GetSystemLeaderID()), func(nodeID uint64) bool {
		record := r.Table.GetNode(nodeID)
		return record == nil || record.IsDown || nodeID == selfID || record.IsLost()
	})
}

// ChooseRandomTarget returns a --join address or a member, with equal probability.
func (r *Relay) ChooseRandomTarget() (target wire.Target, ok bool) {
	nodeIDs := r.ListNodeIDs()
	if len(r.seeds) > 0 && (len(nodeIDs) == 0 || rand.N(2) == 0) {
		return wire.Target{Address: r.seeds[rand.N(len(r.seeds))]}, true
	}
	if len(nodeIDs) == 0 {
		return target, false
	}
	target.NodeID = nodeIDs[rand.N(len(nodeIDs))]
	target.Address, ok = r.Addresses.Find(target.NodeID)
	return target, ok && target.Address != r.identity.GetAddress()
}

// followDirectory watches the best source that works, or any node if none does. If that node
// stalls, it may be as stale as this one, so the sources are tried again.
func (r *Relay) followDirectory(ctx context.Context) {
	for failureCount, stallCount := 0, 0; ctx.Err() == nil; {
		sources := r.listSources()
		var target wire.Target
		var ok bool
		if failureCount < len(sources) {
			target.NodeID = sources[failureCount]
			target.Address, ok = r.Addresses.Find(target.NodeID)
		} else if r.progressSignal.Wait(ctx, r.ScaleInterval(minFallbackDelay, fallbackDelayPerNode)) == nil && slices.Equal(sources, r.listSources()) {
			target, ok = r.ChooseRandomTarget()
		}
		var hasAnswered, hasStalled bool
		if ok {
			stallTimeout := r.ScaleInterval(minStallTimeout, stallTimeoutPerNode)
			hasAnswered, hasStalled = r.watch(ctx, target, sources, stallTimeout<<min(stallCount, maxStallDoublings))
		}
		if hasStalled {
			stallCount++
		}
		switch {
		case hasAnswered || !slices.Equal(sources, r.listSources()):
			failureCount, stallCount = 0, 0
		case hasStalled && failureCount >= len(sources):
			failureCount = 0
		default:
			failureCount++
		}
	}
}

// watch gives up when the sources change, or when target has stalled: the controller has had a
// newer version for timeout.
func (r *Relay) watch(ctx context.Context, target wire.Target, sources []uint64, timeout time.Duration) (hasAnswered, hasStalled bool) {
	ctx, cancel := context.WithTimeout(ctx, 2*watchTimeout)
	defer cancel()
	knownVersion := r.Table.GetVersion()
	done := make(chan error, 1)
	var update *pb.DirectoryUpdate
	go func() {
		var err error
		update, err = wire.MethodWatch.Call(ctx, r.Router.Pool, target, &pb.DirectoryRequest{KnownVersion: knownVersion})
		done <- err
	}()
	var stall <-chan time.Time
	for {
		if stall == nil && r.controllerVersion.Load() > r.Table.GetVersion() {
			stall = time.After(timeout)
		}
		select {
		case <-stall:
			hasStalled = true
			cancel()
		case <-r.progressSignal:
			if !slices.Equal(sources, r.listSources()) {
				cancel()
			}
		case err := <-done:
			if err != nil || update.Version == 0 {
				return err == nil, hasStalled
			}
			if update.ClusterId != r.identity.GetClusterID() {
				return false, hasStalled
			}
			r.Apply(update)
			return true, hasStalled
		}
	}
}

// IsAtTop reports whether this node watches the controller directly.
func (r *Relay) IsAtTop() bool {
	return len(listAncestors(r.ListNodeIDs(), r.identity.GetNodeID())) == 0
}

// ObserveReport follows each attempt to report. controllerVersion is the directory version in the
// latest response, which shows whether the watched node has stalled.
func (r *Relay) ObserveReport(controllerVersion uint64) {
	r.controllerVersion.Store(controllerVersion)
	r.progressSignal.Notify()
}

// HasControllerVersion reports whether the table has the version of the last ObserveReport, and that is not 0.
func (r *Relay) HasControllerVersion() bool {
	version := r.controllerVersion.Load()
	return version != 0 && r.Table.GetVersion() >= version
}
