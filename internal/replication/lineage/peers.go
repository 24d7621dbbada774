package lineage

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/telwick/telwick/internal/protocol/pb"
)

const (
	// exclusionDelay follows a suspicion, so a node that has been down for 5 s is excluded.
	exclusionDelay = 2500 * time.Millisecond
	// soleWitnessDelay replaces exclusionDelay if only one node can witness, as in a cluster of three.
	// If that node fails, the excluded one cannot take its place, so a short outage is not recorded.
	soleWitnessDelay = time.Minute
	// maxWitnessCount leaves a majority when one of three zones and one further node are down.
	maxWitnessCount = 9
	// Below minWitnessCount any node is a candidate, so that the failure of one leaves no sole witness.
	minWitnessCount = 3
)

// Contact is what this process knows about a node that shares a partition with it.
type Contact int

// The values of Contact.
const (
	// ContactUnknown lasts until the first message or suspicion.
	ContactUnknown Contact = iota
	ContactAlive
	ContactSuspected
)

type peer struct {
	contact Contact
	// changeTime is when contact began. startTime is the same, or the end of this node's later isolation.
	changeTime, startTime time.Time
}

// peerTable decides whom to exclude, and with which witnesses. It does no I/O.
type peerTable struct {
	nodeID uint64
	peers  map[uint64]peer
}

func (t *peerTable) setContacts(contacts map[uint64]Contact, now time.Time) {
	peers := make(map[uint64]peer, len(contacts))
	// A node that has been cut off regains its peers one by one, and must not exclude the last.
	wasIsolated := t.isIsolated()
	for nodeID, contact := range contacts {
		p, isKnown := t.peers[nodeID]
		if !isKnown || p.contact != contact {
			p = peer{contact, now, now}
		} else if wasIsolated {
			p.startTime = now
		}
		peers[nodeID] = p
	}
	t.peers = peers
}

// isIsolated reports whether so few peers are heard that this node is likely the one that is cut
// off. The outage of a zone silences half of them.
func (t *peerTable) isIsolated() bool {
	aliveCount := 0
	for _, p := range t.peers {
		if p.contact == ContactAlive {
			aliveCount++
		}
	}
	return 3*aliveCount < len(t.peers)
}

func (t *peerTable) isSuspectedFor(nodeID uint64, duration time.Duration, now time.Time) bool {
	return t.peers[nodeID].contact == ContactSuspected && now.Sub(t.peers[nodeID].startTime) >= duration
}

func isInService(node *pb.NodeRecord) bool {
	return node.Membership == pb.Membership_MEMBERSHIP_ACTIVE && !node.IsDown
}

// chooseWitnesses returns eligible nodes, spread evenly over the zones. The peers lie in other
// zones than this node's, so that zone's nodes are candidates too.
func (t *peerTable) chooseWitnesses(nodes []*pb.NodeRecord, isEligible func(nodeID uint64) bool) []uint64 {
	ownIndex := slices.IndexFunc(nodes, func(node *pb.NodeRecord) bool { return node.Id == t.nodeID })
	if ownIndex < 0 {
		return nil
	}
	var peers, neighbors, others []*pb.NodeRecord
	// Starting after this node spreads the work of witnessing.
	for _, node := range slices.Concat(nodes[ownIndex+1:], nodes[:ownIndex]) {
		_, isPeer := t.peers[node.Id]
		switch {
		case !isEligible(node.Id):
		case isPeer:
			peers = append(peers, node)
		case node.Zone == nodes[ownIndex].Zone && isInService(node):
			neighbors = append(neighbors, node)
		case isInService(node):
			others = append(others, node)
		}
	}
	others = others[:min(len(others), max(0, minWitnessCount-len(peers)-len(neighbors)))]
	var nodeIDs []uint64
	ranks, zoneCounts := map[uint64]int{}, map[string]int{}
	for _, node := range slices.Concat(peers, neighbors, others) {
		nodeIDs, ranks[node.Id] = append(nodeIDs, node.Id), zoneCounts[node.Zone]
		zoneCounts[node.Zone]++
	}
	slices.SortStableFunc(nodeIDs, func(a, b uint64) int { return cmp.Compare(ranks[a], ranks[b]) })
	return nodeIDs[:min(len(nodeIDs), maxWitnessCount)]
}

// listRecipients returns the nodes that should store this node's stamp.
func (t *peerTable) listRecipients(state *State, nodes []*pb.NodeRecord) []uint64 {
	isSuspected := func(nodeID uint64) bool { return t.peers[nodeID].contact == ContactSuspected }
	nodeIDs := t.chooseWitnesses(nodes, func(nodeID uint64) bool { return !isSuspected(nodeID) })
	nodeIDs = slices.AppendSeq(nodeIDs, maps.Keys(t.peers))
	for _, exclusion := range state.record.Exclusions {
		nodeIDs = slices.AppendSeq(nodeIDs, maps.Keys(exclusion.Witnesses))
	}
	// A gap ends this node's testimony, which the nodes that may rely on it must learn.
	isAfterGap := state.record.ContinuityId == state.getStamp().ProcessId
	for _, node := range nodes {
		if isAfterGap && state.HasPeerStamp(node.Id) && isInService(node) {
			nodeIDs = append(nodeIDs, node.Id)
		}
	}
	slices.Sort(nodeIDs)
	return slices.DeleteFunc(slices.Compact(nodeIDs), isSuspected)
}

// updateExclusions starts, replaces and ends exclusions. isPending is true if one is not yet due.
func (t *peerTable) updateExclusions(state *State, nodes []*pb.NodeRecord, now time.Time) (_ *State, isPending bool) {
	if t.peers == nil {
		return state, false
	}
	for _, nodeID := range state.ListExcludedNodes() {
		if excluded, isPeer := t.peers[nodeID]; !isPeer || excluded.contact == ContactAlive {
			state = state.EndExclusion(nodeID)
		}
	}
	peerIDs := slices.Sorted(maps.Keys(t.peers))
	state = state.SettleExclusions(peerIDs)
	if t.isIsolated() {
		return state, false
	}
	witnessIDs := t.chooseWitnesses(nodes, func(nodeID uint64) bool { return state.isConfirmedBy(nodeID, 0) && !t.isSuspectedFor(nodeID, 0, now) })
	delay := exclusionDelay
	if len(witnessIDs) == 1 {
		delay = soleWitnessDelay
	}
	for _, nodeID := range peerIDs {
		switch current := state.findExclusion(nodeID); {
		case current != nil:
			if len(witnessIDs) >= min(len(current.Witnesses), 2) && t.hasFailedWitness(state, current, nodes, now) {
				state = state.Exclude(nodeID, witnessIDs)
			}
		case t.isSuspectedFor(nodeID, delay, now):
			state = state.Exclude(nodeID, witnessIDs)
		case t.isSuspectedFor(nodeID, 0, now):
			isPending = true
		}
	}
	return state, isPending
}

// hasFailedWitness reports whether a witness of exclusion has had a gap, is down or was removed.
func (t *peerTable) hasFailedWitness(state *State, exclusion *pb.Exclusion, nodes []*pb.NodeRecord, now time.Time) bool {
	return slices.ContainsFunc(nodes, func(node *pb.NodeRecord) bool {
		continuityID, isWitness := exclusion.Witnesses[node.Id]
		if !isWitness {
			return false
		}
		_, isPeer := t.peers[node.Id]
		hasHadGap := state.isConfirmedBy(node.Id, 0) && state.responses[node.Id].ContinuityId != continuityID
		return hasHadGap || t.isSuspectedFor(node.Id, exclusionDelay, now) || (!isPeer && !isInService(node))
	})
}

// excludeAllNodes records a clean stop. A peer that has only just stopped is still a witness, since
// the whole cluster may be stopping. With fewer than two, the marker alone is the better evidence.
func (t *peerTable) excludeAllNodes(state *State, nodes []*pb.NodeRecord, now time.Time) *State {
	witnessIDs := t.chooseWitnesses(nodes, func(nodeID uint64) bool {
		isDown := t.peers[nodeID].contact == ContactSuspected && now.Sub(t.peers[nodeID].changeTime) >= exclusionDelay
		return state.isConfirmedBy(nodeID, 0) && !isDown
	})
	if len(witnessIDs) < 2 {
		return state
	}
	return state.Exclude(AllNodes, witnessIDs)
}
