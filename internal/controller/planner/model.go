package planner

import (
	"slices"

	"github.com/telwick/telwick/internal/pb"
)

// MinWeight is the least weight of a replica, in bytes. It makes the planner spread nearly empty
// partitions by count.
const MinWeight = 16 << 10

// model is the cluster as it will be when the moves in progress and the planned actions have ended.
type model struct {
	nodes      []*node
	partitions []*partition
	// targets holds the nodes that can receive replicas.
	targets []*node
	// retainedCount is the number of nodes that are not evacuated.
	retainedCount int
	// meanLoad is the mean load of the nodes that are not evacuated, once they hold every replica.
	meanLoad float64
	maxMoves int
	actions  []Action
}

type node struct {
	Node
	// zone is equal for two nodes exactly if they share a zone.
	zone int
	// replicas holds the data partitions, and load the sum of their weights.
	replicas []*partition
	load     float64
	// peers counts the data partitions shared with each other node. getPeers computes it on demand.
	peers                   []peer
	hasPeers                bool
	incomingCount           int
	outgoingCount           int
	leaderLoad              float64
	leadershipTransferCount int
}

type peer struct {
	node        *node
	sharedCount int
}

type partition struct {
	*Partition
	voters []*node
	leader *node
	weight float64
	// isBusy excludes the partition from further actions.
	isBusy bool
}

func newModel(state State) *model {
	m := &model{maxMoves: state.MaxMovesPerNode}
	nodesByID := m.addNodes(state.Nodes)
	partitions := make([]partition, len(state.Partitions))
	voters := make([]*node, 0, replicationFactor*len(state.Partitions))
	for i := range state.Partitions {
		input, p := &state.Partitions[i], &partitions[i]
		start := len(voters)
		for _, nodeID := range input.NodeIDs {
			if n := nodesByID[nodeID]; n != nil {
				voters = append(voters, n)
			}
		}
		*p = partition{Partition: input, voters: slices.Clip(voters[start:]), leader: nodesByID[input.LeaderNodeID]}
		p.isBusy = input.IsBlocked || input.Move != Move{} || len(p.voters) != len(input.NodeIDs)
		if input.Move.AddNodeID != 0 {
			countMove(p.leader, nodesByID[input.Move.AddNodeID])
		}
		m.addPartition(p)
	}
	return m
}

func (m *model) addNodes(inputs []Node) map[uint64]*node {
	nodesByID := make(map[uint64]*node, len(inputs))
	zones := map[string]int{}
	for i, input := range inputs {
		if _, isKnown := zones[input.Zone]; !isKnown || input.Zone == "" {
			zones[input.Zone] = i
		}
		n := &node{Node: input, zone: zones[input.Zone]}
		nodesByID[n.ID] = n
		m.nodes = append(m.nodes, n)
		if !n.IsEvacuated {
			m.retainedCount++
		}
		if n.isTarget() {
			m.targets = append(m.targets, n)
		}
	}
	return nodesByID
}

func (m *model) addPartition(p *partition) {
	m.partitions = append(m.partitions, p)
	if p.isSystem() {
		return
	}
	p.weight = float64(max(p.Size, MinWeight))
	m.meanLoad += p.weight * replicationFactor / float64(max(m.retainedCount, 1))
	for _, n := range p.voters {
		n.replicas = append(n.replicas, p)
		n.load += p.weight
	}
}

// countMove records that sender streams a snapshot to receiver. Either may be nil.
func countMove(sender, receiver *node) {
	if sender != nil {
		sender.outgoingCount++
	}
	if receiver != nil {
		receiver.incomingCount++
	}
}

// move plans a move of p, and updates the model. Either node may be nil.
func (m *model) move(p *partition, from, to *node, reason string) {
	action := Action{PartitionID: p.ID, Reason: reason}
	for _, n := range p.voters {
		n.hasPeers = false
	}
	if from != nil {
		action.Move.RemoveNodeID = from.ID
		p.voters = slices.DeleteFunc(p.voters, func(n *node) bool { return n == from })
		from.replicas = slices.DeleteFunc(from.replicas, func(other *partition) bool { return other == p })
		from.load -= p.weight
	}
	if to != nil {
		action.Move.AddNodeID = to.ID
		countMove(p.leader, to)
		p.voters = append(p.voters, to)
		if !p.isSystem() {
			to.replicas = append(to.replicas, p)
		}
		to.load += p.weight
		to.hasPeers = false
	}
	p.isBusy = true
	m.actions = append(m.actions, action)
}

func (n *node) isTarget() bool { return !n.IsDown && !n.IsEvacuated && !n.IsImpaired }

func (m *model) canReceive(n *node) bool { return n.incomingCount < m.maxMoves }

// canSend reports whether p can start a move that needs a snapshot.
func (m *model) canSend(p *partition) bool {
	return !p.isBusy && (p.leader == nil || p.leader.outgoingCount < m.maxMoves)
}

// canBalance reports whether p can start an optional move.
func (m *model) canBalance(p *partition) bool {
	return m.canSend(p) && !p.IsPinned && p.isHealthy()
}

// getPeers omits evacuated nodes, whose replicas are about to be replaced.
func (n *node) getPeers() []peer {
	if n.hasPeers {
		return n.peers
	}
	n.peers, n.hasPeers = nil, true
	for _, p := range n.replicas {
		for _, other := range p.voters {
			if other == n || other.IsEvacuated {
				continue
			}
			if index := n.findPeer(other); index >= 0 {
				n.peers[index].sharedCount++
			} else {
				n.peers = append(n.peers, peer{other, 1})
			}
		}
	}
	return n.peers
}

func (n *node) findPeer(other *node) int {
	for i, known := range n.getPeers() {
		if known.node == other {
			return i
		}
	}
	return -1
}

func (p *partition) isSystem() bool { return p.ID == pb.SystemPartitionID }

func (p *partition) hasVoter(n *node) bool { return slices.Contains(p.voters, n) }

func (p *partition) isHealthy() bool {
	return len(p.voters) >= replicationFactor && !slices.ContainsFunc(p.voters, func(n *node) bool { return n.IsDown || n.IsEvacuated })
}

func (p *partition) hasQuorum() bool {
	upCount := 0
	for _, n := range p.voters {
		if !n.IsDown {
			upCount++
		}
	}
	return upCount > len(p.voters)/2
}

// countZoneConflicts returns how many voters that stay, when from leaves, share a zone with n.
func (p *partition) countZoneConflicts(from, n *node) int {
	count := 0
	for _, other := range p.voters {
		if other != from && other != n && !other.IsEvacuated && other.zone == n.zone {
			count++
		}
	}
	return count
}

// countNewPeers returns how many peers `to` gains by replacing from, and whether that takes any
// node above PeerLimit.
func (p *partition) countNewPeers(from, to *node) (count int, exceedsLimit bool) {
	if p.isSystem() {
		return 0, false
	}
	for _, other := range p.voters {
		if other == from || other.IsEvacuated || to.findPeer(other) >= 0 {
			continue
		}
		count++
		exceedsLimit = exceedsLimit || len(other.getPeers()) >= PeerLimit
	}
	return count, exceedsLimit || count > 0 && len(to.getPeers())+count > PeerLimit
}
