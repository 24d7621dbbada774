package membership

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/internal/protocol/wire"
)

const (
	// relayFanout gives 1,000 nodes a tree of depth 3.
	relayFanout = 10
	// watchTimeout is how long a node holds a watch without a change.
	watchTimeout = 30 * time.Second
	// stallTimeout is how long a node waits for its parent to deliver a version that the controller has.
	// It doubles after each failure, since the cause may be a large update or this node's own slowness.
	stallTimeout      = 700 * time.Millisecond
	maxStallDoublings = 4
	// The fallback delay spaces the attempts of a node that reaches none of its ancestors.
	minFallbackDelay     = 250 * time.Millisecond
	fallbackDelayPerNode = 2 * time.Millisecond
	// maxWatcherCount leaves room for the children of relays that are down.
	maxWatcherCount = 5 * relayFanout
	// exportSpacingPerRoute is about twice the time to list and encode a route.
	exportSpacingPerRoute = 2 * time.Microsecond
)

// applyUpdate merges an update of this cluster's directory, and passes it on.
func (m *Member) applyUpdate(update *pb.DirectoryUpdate) {
	var lostNodeIDs []uint64
	for _, record := range update.Nodes {
		if record.IsLost() {
			lostNodeIDs = append(lostNodeIDs, record.Id)
		}
	}
	systemLeaderID, baseVersion := m.getSystemLeaderID(), m.table.GetVersion()
	m.table.Apply(update)
	m.markLost(lostNodeIDs)

	m.mu.Lock()
	// Most nodes have no children, and need not encode the update.
	if hasChildren(m.nodeIDs, m.state.Load().NodeId) || m.controller.Load() != nil {
		m.deltas = m.deltas.add(baseVersion, update)
	} else {
		m.deltas = nil
	}
	if len(update.Nodes) > 0 {
		m.refreshNodesLocked(update.Nodes)
	}
	close(m.versionSignal)
	m.versionSignal = make(chan struct{})
	node := m.node
	m.mu.Unlock()

	m.saveSignal.Notify()
	if m.getSystemLeaderID() != systemLeaderID {
		m.reportSignal.Notify()
		m.leaderSignal.Notify()
	}
	if node != nil && len(update.Routes) > 0 {
		node.ObserveDescriptors(listDescriptors(update.Routes))
	}
}

func (m *Member) refreshNodesLocked(changed []*pb.NodeRecord) {
	m.nodeIDs = nil
	for _, record := range m.table.ListNodes() {
		if !record.IsRemoved() {
			m.nodeIDs = append(m.nodeIDs, record.Id)
		}
	}
	for _, record := range changed {
		if m.addressHints[record.Id].address == record.Address {
			delete(m.addressHints, record.Id)
		}
	}
}

func (m *Member) getSystemLeaderID() uint64 {
	return m.table.GetRoute(pb.SystemPartitionID).GetLeaderNodeId()
}

// checkDirectory returns a retryable error if the node has no directory.
func (m *Member) checkDirectory() error {
	if m.table.GetVersion() > 0 {
		return nil
	}
	return pb.Errorf(pb.Code_CODE_UNAVAILABLE, "the node at %s has not joined a cluster; a new cluster needs `telwick cluster init`", m.config.Address)
}

// exportSince serializes exports, so that many large ones cannot starve the node's Raft groups.
func (m *Member) exportSince(ctx context.Context, knownVersion uint64) (*pb.DirectoryUpdate, error) {
	select {
	case m.exportLock <- struct{}{}:
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	update := m.table.ExportSince(knownVersion)
	if len(update.Routes) <= maxDeltaRouteCount {
		<-m.exportLock
	} else {
		time.AfterFunc(time.Duration(len(update.Routes))*exportSpacingPerRoute, func() { <-m.exportLock })
	}
	return update, nil
}

// handleDirectory answers a client. It adds what this node knows about other nodes and the
// controller has yet to record.
func (m *Member) handleDirectory(ctx context.Context, request *pb.DirectoryRequest) (*pb.DirectoryUpdate, error) {
	if err := m.checkDirectory(); err != nil {
		return nil, err
	}
	update, err := m.exportSince(ctx, request.KnownVersion)
	if err != nil {
		return nil, err
	}
	for _, nodeID := range slices.Concat(m.listUnrecordedLosses(), m.listHintedNodeIDs(), []uint64{m.state.Load().NodeId}) {
		record := proto.CloneOf(m.table.GetNode(nodeID))
		address, _ := m.FindAddress(nodeID)
		if record == nil || record.Address == address && record.IsLost() == m.IsLost(nodeID) {
			continue
		}
		if record.Address = address; m.IsLost(nodeID) {
			record.Membership = pb.Membership_MEMBERSHIP_LOST
		}
		update.Nodes = append(slices.DeleteFunc(update.Nodes, func(other *pb.NodeRecord) bool { return other.Id == nodeID }), record)
	}
	return update, nil
}

// handleWatch answers when this node has a newer version than the caller, or after watchTimeout.
func (m *Member) handleWatch(ctx context.Context, request *pb.DirectoryRequest) (*pb.DirectoryUpdate, error) {
	if err := m.checkDirectory(); err != nil {
		return nil, err
	}
	defer m.watcherCount.Add(-1)
	if m.watcherCount.Add(1) > maxWatcherCount {
		return nil, pb.Errorf(pb.Code_CODE_OVERLOADED, "the node at %s already has %d watchers", m.config.Address, maxWatcherCount)
	}
	timeout := time.After(watchTimeout)
	for {
		m.mu.RLock()
		versionSignal, deltas := m.versionSignal, m.deltas
		m.mu.RUnlock()
		if update := deltas.mergeSince(request.KnownVersion); update != nil {
			return update, nil
		}
		if m.table.GetVersion() > request.KnownVersion {
			return m.exportSince(ctx, request.KnownVersion)
		}
		select {
		case <-versionSignal:
		case <-timeout:
			return &pb.DirectoryUpdate{}, nil
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}

// listAncestors returns the path from selfID to the root of the relay tree, both excluded. nodeIDs
// is the tree in breadth-first order, and its root is the controller, wherever that runs. A node
// that joins or goes down changes no other node's position.
func listAncestors(nodeIDs []uint64, selfID uint64) (ancestors []uint64) {
	index, _ := slices.BinarySearch(nodeIDs, selfID)
	for index >= relayFanout {
		index = index/relayFanout - 1
		ancestors = append(ancestors, nodeIDs[index])
	}
	return ancestors
}

func hasChildren(nodeIDs []uint64, selfID uint64) bool {
	index, _ := slices.BinarySearch(nodeIDs, selfID)
	return (index+1)*relayFanout < len(nodeIDs)
}

// listSources returns the nodes to watch that are up, best first: the ancestors, two other nodes at
// the top of the tree, and the controller.
func (m *Member) listSources() []uint64 {
	selfID, nodeIDs := m.state.Load().NodeId, m.getNodeIDs()
	sources := listAncestors(nodeIDs, selfID)
	if len(sources) > 0 {
		topIndex := slices.Index(nodeIDs, sources[len(sources)-1])
		offset := int(selfID % (relayFanout - 2))
		sources = append(sources, nodeIDs[(topIndex+offset+1)%relayFanout], nodeIDs[(topIndex+offset+2)%relayFanout])
	}
	return slices.DeleteFunc(append(sources, m.getSystemLeaderID()), func(nodeID uint64) bool {
		record := m.table.GetNode(nodeID)
		return record == nil || record.IsDown || nodeID == selfID || m.IsLost(nodeID)
	})
}

// chooseRandomTarget returns a --join address or a member, with equal probability.
func (m *Member) chooseRandomTarget() (target wire.Target, ok bool) {
	nodeIDs := m.getNodeIDs()
	if len(m.config.Join) > 0 && (len(nodeIDs) == 0 || rand.N(2) == 0) {
		return wire.Target{Address: m.config.Join[rand.N(len(m.config.Join))]}, true
	}
	if len(nodeIDs) == 0 {
		return target, false
	}
	target.NodeID = nodeIDs[rand.N(len(nodeIDs))]
	target.Address, ok = m.FindAddress(target.NodeID)
	return target, ok && target.Address != m.config.Address
}

// followDirectory watches the best source that works, or any node if none does.
func (m *Member) followDirectory(ctx context.Context) {
	for failureCount := 0; ctx.Err() == nil; {
		sources := m.listSources()
		var target wire.Target
		var ok bool
		if failureCount < len(sources) {
			target.NodeID = sources[failureCount]
			target.Address, ok = m.FindAddress(target.NodeID)
		} else if m.progressSignal.Wait(ctx, m.scaleInterval(minFallbackDelay, fallbackDelayPerNode)) == nil && slices.Equal(sources, m.listSources()) {
			target, ok = m.chooseRandomTarget()
		}
		if ok && m.watch(ctx, target, sources, stallTimeout<<min(failureCount, maxStallDoublings)) || !slices.Equal(sources, m.listSources()) {
			failureCount = 0
		} else {
			failureCount++
		}
	}
}

// watch reports whether target answered. It gives up when the sources change, or when the
// controller has had a newer version for timeout.
func (m *Member) watch(ctx context.Context, target wire.Target, sources []uint64, timeout time.Duration) bool {
	ctx, cancel := context.WithTimeout(ctx, 2*watchTimeout)
	defer cancel()
	knownVersion := m.table.GetVersion()
	done := make(chan error, 1)
	var update *pb.DirectoryUpdate
	go func() {
		var err error
		update, err = wire.MethodWatch.Call(ctx, m.router.Pool, target, &pb.DirectoryRequest{KnownVersion: knownVersion})
		done <- err
	}()
	var stall <-chan time.Time
	for {
		if stall == nil && m.controllerVersion.Load() > m.table.GetVersion() {
			stall = time.After(timeout)
		}
		select {
		case <-stall:
			cancel()
		case <-m.progressSignal:
			if !slices.Equal(sources, m.listSources()) {
				cancel()
			}
		case err := <-done:
			m.checkForOwnLoss(err)
			if err != nil || update.Version == 0 {
				return err == nil
			}
			if update.ClusterId != m.state.Load().ClusterId {
				return false
			}
			m.applyUpdate(update)
			return true
		}
	}
}
