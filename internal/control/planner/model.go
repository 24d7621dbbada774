package planner

import (
	"cmp"
	"math"
	"slices"

	"github.com/telwick/telwick/internal/protocol/pb"
)

// MinWeight is the least weight of a replica, in bytes. It makes the planner spread nearly empty
// partitions by count.
const MinWeight = 16 << 10

// model is the cluster as it will be when the moves in progress and the planned actions have ended.
type model struct {
	nodeCount int
	// liveNodes holds the nodes that can receive replicas.
	liveNodes []*node
	// drainingNodes holds the evacuated nodes that are up and not removed.
	drainingNodes []*node
	// liveDomains is the result of sampleDomains for liveNodes.
	liveDomains []domain
	// replicaCount is State.ReplicaCount with its default.
	replicaCount     int
	allowsSecondMove bool
	// The voter counts to reach, and the most voters that an enlargement puts into one zone.
	dataVoterCount, systemVoterCount, maxVotersInZone int
	// retainedCount is the number of nodes that are not evacuated.
	retainedCount int
	partitions    []*partition
	// meanLoad is the mean load of the nodes that are not evacuated, once they hold every replica.
	meanLoad float64
	// maxHotRate is the scan rate of hot partitions above which a node is overloaded.
	maxHotRate float64
	maxMoves   int
	// movingCount is the number of moves that are planned, or in progress with a quorum.
	movingCount int
	// hasWidespreadLoss is the result of that function for the input.
	hasWidespreadLoss                       bool
	isBalancing, isGrouping, hasMaintenance bool
	actions                                 []Action
}

type node struct {
	Node
	domain
	// share is the node's capacity relative to the mean.
	share float64
	// room is the bytes that the node can take beside the moves so far.
	room float64
	// copysets holds the node's data partitions, and load the sum of their weights divided by share.
	copysets []*copyset
	load     float64
	// peers is valid while hasPeers is true; see getPeers.
	peers                        []peer
	hasPeers                     bool
	incomingCount, outgoingCount int
	// isRepairing means that the node sends or receives a replica that a partition lacks, or that leaves an evacuated node.
	isRepairing bool
	// leaderLoad and hotRate are the sums over the node's leaderships.
	leaderLoad, hotRate float64
	transferCount       int
	// followers holds the active followers of the data partitions that the node leads.
	followers []peer
	// transferable holds the leaderships that a chain may take, and searchStart is the start of the last search that reached the node.
	transferable []leadership
	searchStart  *node
}

// peer counts the data partitions that a node shares with another.
type peer struct {
	node        *node
	sharedCount int
}

// copyset holds the partitions that have the same voters. Searches visit copysets, because there
// are about ten for each node however many partitions it has.
type copyset struct {
	// voters is ordered by ID, and never modified.
	voters     []*node
	partitions []*partition
	// isSystem marks the system partition's own copyset, which no node lists.
	isSystem bool
	// isDeferred means that the best target for these partitions is busy, or that there is none.
	isDeferred bool
	// isWithheld means that their repair has no target because the nodes lack room.
	isWithheld bool
}

type partition struct {
	*Partition
	*copyset
	leader *node
	// interrupted is the node of InterruptedNodeID, or nil.
	interrupted *node
	weight      float64
	// isBusy excludes the partition from further actions.
	isBusy bool
}

func newModel(state State) *model {
	m := &model{maxMoves: state.MaxMovesPerNode, isBalancing: state.IsBalancing, isGrouping: state.IsGrouping, allowsSecondMove: state.AllowsSecondMove,
		nodeCount: len(state.Nodes), partitions: make([]*partition, 0, len(state.Partitions))}
	nodesByID := m.addNodes(state.Nodes)
	m.chooseVoterCounts(state)
	partitions := make([]partition, len(state.Partitions))
	var voters []*node
	for i := range state.Partitions {
		input, p := &state.Partitions[i], &partitions[i]
		voters = voters[:0]
		for _, nodeID := range input.NodeIDs {
			voters = append(voters, nodesByID[nodeID])
		}
		if len(voters) == 0 || slices.Contains(voters, nil) {
			continue
		}
		*p = partition{Partition: input, leader: nodesByID[input.LeaderNodeID], isBusy: input.IsBlocked || input.Move != Move{}}
		if input.InterruptedNodeID != 0 {
			p.interrupted = nodesByID[input.InterruptedNodeID]
		}
		if p.ID != pb.SystemPartitionID {
			p.weight = float64(max(p.Size, MinWeight))
		}
		p.enterCopyset(voters)
		m.partitions = append(m.partitions, p)
		m.meanLoad += p.weight * float64(m.dataVoterCount) / float64(max(m.retainedCount, 1))
		for _, move := range [...]Move{input.Move, input.SecondMove} {
			if move != (Move{}) && p.hasQuorum() {
				m.countMove(p, nodesByID[move.RemoveNodeID], nodesByID[move.AddNodeID])
			}
		}
	}
	m.hasWidespreadLoss = hasWidespreadLoss(nodesByID, m.retainedCount)
	return m
}

func (m *model) addNodes(inputs []Node) map[uint64]*node {
	nodesByID := make(map[uint64]*node, len(inputs))
	domains := assignDomains(inputs)
	meanCapacity := computeMeanCapacity(inputs)
	for i, input := range inputs {
		n := &node{Node: input, domain: domains[i], share: 1, room: math.Inf(1)}
		if input.CapacityBytes > 0 && meanCapacity > 0 {
			n.share, n.room = float64(input.CapacityBytes)/meanCapacity, float64(input.AvailableBytes)
		}
		if input.IsUnreported {
			n.room = 0
		}
		nodesByID[n.ID] = n
		m.hasMaintenance = m.hasMaintenance || n.IsInMaintenance
		if !n.IsEvacuated {
			m.retainedCount++
		} else if !n.IsDown && !n.IsRemoved {
			m.drainingNodes = append(m.drainingNodes, n)
		}
		if n.isLive() {
			m.liveNodes = append(m.liveNodes, n)
		}
	}
	m.liveDomains = sampleDomains(m.liveNodes)
	return nodesByID
}

// computeMeanCapacity covers the nodes that are not evacuated and whose capacity is known.
func computeMeanCapacity(nodes []Node) float64 {
	var sum, count float64
	for _, n := range nodes {
		if !n.IsEvacuated && n.CapacityBytes > 0 {
			sum, count = sum+float64(n.CapacityBytes), count+1
		}
	}
	return sum / max(count, 1)
}

// enterCopyset sorts voters, and does not keep the slice.
func (p *partition) enterCopyset(voters []*node) {
	slices.SortFunc(voters, func(a, b *node) int { return cmp.Compare(a.ID, b.ID) })
	if p.ID == pb.SystemPartitionID {
		p.copyset = &copyset{voters: slices.Clone(voters), isSystem: true}
		return
	}
	if index := slices.IndexFunc(voters[0].copysets, func(c *copyset) bool { return slices.Equal(c.voters, voters) }); index >= 0 {
		p.copyset = voters[0].copysets[index]
	} else {
		p.copyset = &copyset{voters: slices.Clone(voters)}
		for _, n := range voters {
			n.copysets = append(n.copysets, p.copyset)
		}
	}
	p.partitions = append(p.partitions, p)
	for _, n := range voters {
		n.load, n.hasPeers = n.load+p.weight/n.share, false
	}
}

func (p *partition) leaveCopyset() {
	p.partitions = slices.DeleteFunc(p.partitions, func(other *partition) bool { return other == p })
	for _, n := range p.voters {
		n.load, n.hasPeers = n.load-p.weight/n.share, false
	}
}

// countMove records a move of p, whose leader streams a snapshot to receiver unless that is nil. from may be nil.
func (m *model) countMove(p *partition, from, receiver *node) {
	m.movingCount++
	if receiver == nil {
		return
	}
	isRepair := from == nil || from.IsEvacuated
	receiver.incomingCount++
	receiver.isRepairing = receiver.isRepairing || isRepair
	receiver.room -= p.weight
	if p.leader != nil {
		p.leader.outgoingCount++
		p.leader.isRepairing = p.leader.isRepairing || isRepair
	}
}

// move plans a move of p, and updates the model. Either node may be nil.
func (m *model) move(p *partition, from, to *node, reason string) {
	action := Action{PartitionID: p.ID, Reason: reason}
	voters := slices.DeleteFunc(slices.Clone(p.voters), func(n *node) bool { return n == from })
	if from != nil {
		action.Move.RemoveNodeID = from.ID
	}
	if to != nil {
		action.Move.AddNodeID, voters = to.ID, append(voters, to)
	}
	p.leaveCopyset()
	p.enterCopyset(voters)
	p.isBusy = true
	m.countMove(p, from, to)
	m.actions = append(m.actions, action)
}

// addSecondMove extends the last action, which is a move of p.
func (m *model) addSecondMove(p *partition, from, to *node) {
	m.move(p, from, to, "")
	last := len(m.actions) - 1
	m.actions[last-1].SecondMove, m.actions = m.actions[last].Move, m.actions[:last]
}

func (m *model) canReceive(n *node) bool { return n.incomingCount < m.maxMoves }

// canSend reports whether p can start a move that needs a snapshot.
func (m *model) canSend(p *partition) bool {
	return !p.isBusy && (p.leader == nil || p.leader.outgoingCount < m.maxMoves)
}

func (n *node) isLive() bool { return !n.IsDown && !n.IsEvacuated }

// isTarget reports whether an optional action may choose n.
func (n *node) isTarget() bool { return n.isLive() && !n.IsImpaired && !n.IsInMaintenance }

func (n *node) hasRoom(p *partition) bool { return p.weight < n.room }

// getPeers omits evacuated nodes, whose replicas are about to be replaced. A later change of the
// model does not modify the result.
func (n *node) getPeers() []peer {
	if n.hasPeers {
		return n.peers
	}
	n.peers, n.hasPeers = make([]peer, 0, PeerLimit), true
	for _, c := range n.copysets {
		for _, other := range c.voters {
			if other == n || other.IsEvacuated || len(c.partitions) == 0 {
				continue
			}
			if index := n.findPeer(other); index >= 0 {
				n.peers[index].sharedCount += len(c.partitions)
			} else {
				n.peers = append(n.peers, peer{other, len(c.partitions)})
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

func (c *copyset) hasVoter(n *node) bool { return slices.Contains(c.voters, n) }

func (c *copyset) isHealthy() bool {
	return len(c.voters) >= minVoterCount && !slices.ContainsFunc(c.voters, func(n *node) bool { return !n.isLive() })
}

func (c *copyset) hasQuorum() bool {
	upCount := 0
	for _, n := range c.voters {
		if !n.IsDown {
			upCount++
		}
	}
	return upCount > len(c.voters)/2
}

// countCutLinks counts the voters that n cannot reach, and that stay when from leaves.
func (c *copyset) countCutLinks(from, n *node) (count int) {
	for _, other := range c.voters {
		if other != from && !other.IsInMaintenance && slices.Contains(n.CutPeerIDs, other.ID) {
			count++
		}
	}
	return count
}

// needsProvisionalVoter reports whether `to` is provisional and, once it has replaced from, the
// voters that are not provisional are no quorum.
func (c *copyset) needsProvisionalVoter(from, to *node) bool {
	if !to.IsProvisional {
		return false
	}
	voterCount, provisionalCount := 1, 1
	for _, other := range c.voters {
		if other != from {
			voterCount, provisionalCount = voterCount+1, provisionalCount+toInt(other.IsProvisional)
		}
	}
	return voterCount-provisionalCount <= voterCount/2
}

// countPartitionsAfter returns the number of partitions whose voters are those of c with `to` instead of from, which may be nil.
func (c *copyset) countPartitionsAfter(from, to *node) int {
	for _, other := range to.copysets {
		if len(other.voters) == len(c.voters)+toInt(from == nil) && !slices.ContainsFunc(c.voters, func(n *node) bool { return n != from && !other.hasVoter(n) }) {
			return len(other.partitions)
		}
	}
	return 0
}

// isSuitable reports whether `to` can replace from without needing a repair itself.
func (p *partition) isSuitable(from, to *node) bool {
	return to.isTarget() && to.hasRoom(p) && p.countCutLinks(from, to) == 0
}

// isSafeTarget reports whether a move that is not urgent may replace from with `to`.
func (p *partition) isSafeTarget(from, to *node) bool {
	return p.isSuitable(from, to) && !p.needsProvisionalVoter(from, to)
}

// countNewPeers returns how many peers `to` gains by replacing from, and whether that takes any
// node above peerLimit.
func (c *copyset) countNewPeers(from, to *node, peerLimit int) (count int, exceedsLimit bool) {
	for _, other := range c.voters {
		if c.isSystem || other == from || other.IsEvacuated || other.findPeer(to) >= 0 {
			continue
		}
		count++
		exceedsLimit = exceedsLimit || len(other.getPeers()) >= peerLimit
	}
	return count, exceedsLimit || (count > 0 && len(to.getPeers())+count > peerLimit)
}
