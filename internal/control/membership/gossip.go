package membership

import (
	"context"
	"maps"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/telwick/telwick/internal/base/wakeup"
	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/internal/protocol/rpc"
	"github.com/telwick/telwick/internal/protocol/wire"
)

// Losses and new addresses normally spread through the directory. The system partition's own
// quorum can depend on them, so they also spread from node to node until the directory has them.
//
// A node never knows of a loss without a directory as new as its informer's. The fence of a
// restarted replica does not wait for a lost voter, which may be the only voter of an outdated
// descriptor that knew its successor.

const (
	// All nodes together start at most 200 exchanges a second, half of them with the --join nodes.
	minGossipInterval     = 500 * time.Millisecond
	gossipIntervalPerNode = 5 * time.Millisecond
	gossipTimeout         = time.Second
	// hintTimeout is how long an address overrides the directory while the controller is reachable.
	hintTimeout = 10 * time.Second
	// maxAddressHints is several times the largest supported cluster.
	maxAddressHints = 4096
)

// addressHint is an address that a node has given for itself, and that differs from the directory's.
type addressHint struct {
	address     string
	learnedTime time.Time
}

// FindAddress returns the advertised address of a node.
func (m *Member) FindAddress(nodeID uint64) (string, bool) {
	if nodeID == m.state.Load().NodeId {
		return m.config.Address, nodeID != 0
	}
	m.mu.RLock()
	hint, hasHint := m.addressHints[nodeID]
	m.mu.RUnlock()
	if hasHint {
		return hint.address, true
	}
	record := m.table.GetNode(nodeID)
	return record.GetAddress(), record != nil
}

func (m *Member) learnAddress(nodeID uint64, address string) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if address == "" || address == m.table.GetNode(nodeID).GetAddress() {
		delete(m.addressHints, nodeID)
	} else if len(m.addressHints) < maxAddressHints {
		m.addressHints[nodeID] = addressHint{address, time.Now()}
	}
}

func (m *Member) expireAddressHints() {
	m.mu.Lock()
	defer m.mu.Unlock()
	maps.DeleteFunc(m.addressHints, func(_ uint64, hint addressHint) bool { return time.Since(hint.learnedTime) > hintTimeout })
}

func (m *Member) listHintedNodeIDs() []uint64 {
	m.mu.RLock()
	defer m.mu.RUnlock()
	return slices.Collect(maps.Keys(m.addressHints))
}

// markLost records losses after the directory, durably if the disk permits: a loss stays true either way.
func (m *Member) markLost(nodeIDs []uint64) {
	nodeIDs = slices.DeleteFunc(slices.Clone(nodeIDs), m.IsLost)
	if len(nodeIDs) == 0 {
		return
	}
	m.saveDirectory()
	defer m.lockState()()
	state := proto.CloneOf(m.state.Load())
	state.LostNodeIds = append(state.LostNodeIds, nodeIDs...)
	slices.Sort(state.LostNodeIds)
	state.LostNodeIds = slices.Compact(state.LostNodeIds)
	if err := m.writeFile(identityFileName, state); err != nil {
		m.logger.Error("cannot save the list of lost nodes", "error", err)
	}
	m.state.Store(state)
	m.logger.Info("learned of lost nodes", "node_ids", nodeIDs)
	m.lostSignal.Notify()
	m.gossipSignal.Notify()
}

// checkForOwnLoss records that this node is lost if err says so.
func (m *Member) checkForOwnLoss(err error) {
	if nodeID := m.state.Load().NodeId; err != nil && pb.ToError(err).LostNodeId == nodeID {
		m.markLost([]uint64{nodeID})
	}
}

// listUnrecordedLosses returns the lost nodes that the directory does not list as lost.
func (m *Member) listUnrecordedLosses() (nodeIDs []uint64) {
	for _, nodeID := range m.state.Load().LostNodeIds {
		if record := m.table.GetNode(nodeID); record != nil && !record.IsLost() {
			nodeIDs = append(nodeIDs, nodeID)
		}
	}
	return nodeIDs
}

// announceLosses records losses, and tells every node that answers in time.
func (m *Member) announceLosses(ctx context.Context, nodeIDs []uint64) {
	if len(nodeIDs) == 0 {
		return
	}
	m.markLost(nodeIDs)
	m.reportSignal.Notify()
	rpc.CallEach(slices.DeleteFunc(slices.Clone(m.getNodeIDs()), m.IsLost), func(nodeID uint64) (*pb.Gossip, error) {
		address, _ := m.FindAddress(nodeID)
		return m.exchangeGossip(ctx, wire.Target{Address: address, NodeID: nodeID})
	})
}

func (m *Member) handleDeclareLost(ctx context.Context, request *pb.NodeRequest) (*pb.Empty, error) {
	if err := m.checkDirectory(); err != nil {
		return nil, err
	}
	address, isKnown := m.FindAddress(request.NodeId)
	if !isKnown {
		return nil, pb.Errorf(pb.Code_CODE_NOT_FOUND, "node %d does not exist", request.NodeId)
	}
	if !m.IsLost(request.NodeId) {
		if _, err := m.describe(ctx, wire.Target{Address: address, NodeID: request.NodeId}); err == nil {
			return nil, pb.NewAnsweringError(request.NodeId, address)
		}
		if err := ctx.Err(); err != nil {
			return nil, err
		}
	}
	m.announceLosses(ctx, []uint64{request.NodeId})
	return &pb.Empty{}, nil
}

// runGossip talks to a random node while the controller is unreachable or lacks a loss.
func (m *Member) runGossip(ctx context.Context) {
	for ctx.Err() == nil {
		if m.isReporting.Load() && len(m.listUnrecordedLosses()) == 0 {
			select {
			case <-m.gossipSignal:
			case <-ctx.Done():
			}
			continue
		}
		if target, ok := m.chooseRandomTarget(); ok {
			response, _ := m.exchangeGossip(ctx, target) // The next round tries another node.
			m.visitNewAddresses(ctx, response.GetNewAddresses())
		}
		_ = wakeup.Sleep(ctx, m.scaleInterval(minGossipInterval, gossipIntervalPerNode)) // The loop's condition checks ctx.
	}
}

// visitNewAddresses learns addresses at first hand, so that a stale one cannot circulate.
func (m *Member) visitNewAddresses(ctx context.Context, addresses []string) {
	known := m.buildGossip().NewAddresses
	addresses = slices.DeleteFunc(addresses, func(address string) bool { return address == m.config.Address || slices.Contains(known, address) })
	rpc.CallEach(addresses[:min(len(addresses), maxAddressHints)], func(address string) (*pb.Gossip, error) {
		return m.exchangeGossip(ctx, wire.Target{Address: address})
	})
}

func (m *Member) exchangeGossip(ctx context.Context, target wire.Target) (*pb.Gossip, error) {
	ctx, cancel := context.WithTimeout(ctx, gossipTimeout)
	defer cancel()
	response, err := wire.MethodGossip.Call(ctx, m.router.Pool, target, m.buildGossip())
	if err != nil {
		m.checkForOwnLoss(err)
		return nil, err
	}
	return response, m.acceptGossip(response)
}

func (m *Member) handleGossip(ctx context.Context, request *pb.Gossip) (response *pb.Gossip, err error) {
	if err := m.acceptGossip(request); err != nil {
		return nil, err
	}
	response = m.buildGossip()
	isUnknownToCaller := func(nodeID uint64) bool { return !slices.Contains(request.LostNodeIds, nodeID) }
	if response.DirectoryVersion > request.DirectoryVersion && slices.ContainsFunc(response.LostNodeIds, isUnknownToCaller) {
		response.Directory, err = m.exportSince(ctx, request.DirectoryVersion)
	}
	return response, err
}

func (m *Member) buildGossip() *pb.Gossip {
	state := m.state.Load()
	gossip := &pb.Gossip{ClusterId: state.ClusterId, NodeId: state.NodeId, Address: m.config.Address}
	// A node learns of its own loss from a refusal, which carries no directory, so it must not pass that on.
	gossip.LostNodeIds = slices.DeleteFunc(slices.Clone(state.LostNodeIds), func(nodeID uint64) bool { return nodeID == state.NodeId })
	gossip.DirectoryVersion = m.table.GetVersion()
	m.mu.RLock()
	defer m.mu.RUnlock()
	for _, hint := range m.addressHints {
		gossip.NewAddresses = append(gossip.NewAddresses, hint.address)
	}
	return gossip
}

// acceptGossip checks the cluster ID itself, since a connection can date from before either node joined.
func (m *Member) acceptGossip(gossip *pb.Gossip) error {
	if clusterID := m.state.Load().ClusterId; clusterID == "" || gossip.ClusterId != clusterID {
		return pb.Errorf(pb.Code_CODE_WRONG_CLUSTER, "the node at %s does not belong to cluster %s", m.config.Address, gossip.ClusterId)
	}
	if m.IsLost(gossip.NodeId) {
		return pb.NewLostError(gossip.NodeId)
	}
	m.learnAddress(gossip.NodeId, gossip.Address)
	if gossip.Directory != nil {
		m.applyUpdate(gossip.Directory)
	}
	if m.table.GetVersion() >= gossip.DirectoryVersion {
		m.markLost(gossip.LostNodeIds)
	}
	return nil
}
