package lineage

import (
	"maps"
	"slices"

	"github.com/telwick/telwick/internal/protocol/pb"
)

const (
	// maxWitnessCount leaves a proof quorum when one of three zones and one further node are down.
	maxWitnessCount = 9
	// maxCandidateCount leaves eight witnesses when one of three zones is down.
	maxCandidateCount = 12
	// maxOutageSize is the number of nodes, in any zones, without which an exclusion must be able to end.
	maxOutageSize = 2
)

// Contact is what this process knows about another node.
type Contact int

// The values of Contact.
const (
	// ContactUnknown lasts until the first message or suspicion.
	ContactUnknown Contact = iota
	ContactAlive
	ContactSuspected
	// ContactDown has been silent for longer than a restart or a short pause takes.
	ContactDown
)

// View is what a process knows about the other nodes at one time.
type View struct {
	// Nodes are the directory's nodes in a fixed order.
	Nodes []*pb.NodeRecord
	// Peers holds each node that shares a partition with this one.
	Peers map[uint64]Contact
	// Responders holds the contact with each witness and each node that has responded, judged by stamp responses alone.
	Responders map[uint64]Contact
}

func (v View) isSilentPeer(nodeID uint64) bool {
	contact, isPeer := v.Peers[nodeID]
	return isPeer && contact != ContactAlive
}

// UpdateExclusions starts, renews, ends and settles exclusions, so that they are those that view calls for.
func (s *State) UpdateExclusions(view View) *State {
	s = s.SettleExclusions(slices.Collect(maps.Keys(view.Peers)))
	return s.applyPlan(s.planExclusions(view))
}

// planExclusions returns the witnesses of each exclusion that should exist, by excluded node.
func (s *State) planExclusions(view View) map[uint64]witnessSet {
	if !s.needsWitnesses(view) {
		return nil
	}
	plan := map[uint64]witnessSet{}
	chosen, canExclude := s.chooseWitnesses(view)
	view.Nodes = s.listRelevantNodes(view.Nodes)
	for nodeID, contact := range view.Peers {
		switch current := s.findExclusion(nodeID); {
		case contact == ContactAlive:
		case current == nil:
			if canExclude && contact == ContactDown {
				plan[nodeID] = chosen
			}
		// Counterexample if it were renewed: the node ends the exclusion on its witnesses, commits with
		// nodeID and is restored. New witnesses, which never saw the end, then prove the copy's exclusion.
		case current.state == stateUnproven:
			plan[nodeID] = current.witnesses
		// Equal witnesses are already checked.
		case canExclude && (current.witnesses.isEqual(chosen) || s.needsRenewal(current.witnesses, chosen, view)):
			plan[nodeID] = chosen
		// Below record.MinSequence, it is the only evidence of a replica that is still fenced after a reboot.
		case s.canAlwaysEnd(current.witnesses, view.Nodes) || current.minSequence < s.record.MinSequence:
			plan[nodeID] = current.witnesses
		}
	}
	return plan
}

// needsWitnesses reports whether an exclusion may have to exist soon.
func (s *State) needsWitnesses(view View) bool {
	return slices.ContainsFunc(slices.Collect(maps.Keys(view.Peers)), view.isSilentPeer)
}

// needsRenewal reports whether chosen should replace current. A witness that is only suspected
// stays: a node that loses its network suspects one zone after another, and would keep only its own.
func (s *State) needsRenewal(current, chosen witnessSet, view View) bool {
	hasFailed := func(witnessID uint64) bool {
		return s.hasHadGap(current, witnessID) || view.Responders[witnessID] == ContactDown
	}
	return current.count(hasFailed) > 0 || len(chosen.continuityIDs) > len(current.continuityIDs) || !s.canAlwaysEnd(current, view.Nodes)
}

// canAlwaysEnd reports whether witnesses keep an end quorum through the outage of any other zone, and
// of any minority of up to maxOutageSize nodes. Two replicas that reach each other then serve.
//
// Counterexample: c1 excludes a1 with the witnesses b1, b2 and c2, of which two prove it. Zone b
// fails and a1 returns, but c2 alone cannot end the exclusion.
func (s *State) canAlwaysEnd(witnesses witnessSet, nodes []*pb.NodeRecord) bool {
	// A drain can finish just before an outage, and leave no time for a renewal.
	isLeaving := func(node *pb.NodeRecord) bool { return !node.IsActive() }
	return s.canAlwaysEndWithout(witnesses, nodes, (*pb.NodeRecord).IsRemoved) && s.canAlwaysEndWithout(witnesses, nodes, isLeaving)
}

// canAlwaysEndWithout is canAlwaysEnd for the cluster that lacks the nodes for which isGone holds.
func (s *State) canAlwaysEndWithout(witnesses witnessSet, nodes []*pb.NodeRecord, isGone func(*pb.NodeRecord) bool) bool {
	memberCount, ownZone, zoneCounts := 0, s.findOwnZone(nodes), map[string]int{}
	usableIDs := maps.Clone(witnesses.continuityIDs)
	maps.DeleteFunc(usableIDs, func(witnessID, _ uint64) bool { return s.hasHadGap(witnesses, witnessID) })
	for _, node := range nodes {
		if isGone(node) {
			delete(usableIDs, node.Id)
			continue
		}
		memberCount++
		if _, isUsable := usableIDs[node.Id]; isUsable && node.Zone != "" && node.Zone != ownZone {
			zoneCounts[node.Zone]++
		}
	}
	outageSize := min(maxOutageSize, max(1, (memberCount-1)/2))
	for _, count := range zoneCounts {
		outageSize = max(outageSize, count)
	}
	return len(usableIDs)-outageSize >= witnesses.getEndCount()
}

// listRelevantNodes returns the few of nodes on which canAlwaysEnd depends for the existing exclusions: this one, their
// witnesses, and enough members for the largest outage.
func (s *State) listRelevantNodes(nodes []*pb.NodeRecord) (relevant []*pb.NodeRecord) {
	witnessIDs, activeCount := s.listWitnesses(), 0
	for _, node := range nodes {
		if _, isWitness := slices.BinarySearch(witnessIDs, node.Id); isWitness || node.Id == s.nodeID || activeCount <= 2*maxOutageSize {
			relevant = append(relevant, node)
		}
		if node.IsActive() {
			activeCount++
		}
	}
	return relevant
}

func (s *State) findOwnIndex(nodes []*pb.NodeRecord) int {
	return slices.IndexFunc(nodes, func(node *pb.NodeRecord) bool { return node.Id == s.nodeID })
}

func (s *State) findOwnZone(nodes []*pb.NodeRecord) string {
	if index := s.findOwnIndex(nodes); index >= 0 {
		return nodes[index].Zone
	}
	return ""
}

// chooseWitnesses returns the largest set of responding candidates that can always end an exclusion.
// The proof quorum is a majority or, of three witnesses, all of them. isFound is false if there is no
// such set, as in a cluster of three.
func (s *State) chooseWitnesses(view View) (_ witnessSet, isFound bool) {
	candidates := spreadOverZones(slices.DeleteFunc(s.listCandidates(view), func(node *pb.NodeRecord) bool {
		return view.Responders[node.Id] != ContactAlive || !s.isConfirmedBy(node.Id, 0)
	}))
	for count := min(len(candidates), maxWitnessCount); count > 0; count-- {
		witnesses := witnessSet{continuityIDs: map[uint64]uint64{}, proofCount: count/2 + 1}
		for _, node := range candidates[:count] {
			witnesses.continuityIDs[node.Id] = s.responses[node.Id].ContinuityId
		}
		if count == maxOutageSize+1 && !s.canAlwaysEnd(witnesses, view.Nodes) {
			witnesses.proofCount = count
		}
		if s.canAlwaysEnd(witnesses, view.Nodes) {
			return witnesses, true
		}
	}
	return witnessSet{}, false
}

// listCandidates returns the nodes that may become witnesses. Within a zone it prefers peers, which
// have a connection already, and then the nodes after this one, which spreads the load.
func (s *State) listCandidates(view View) []*pb.NodeRecord {
	ownIndex := s.findOwnIndex(view.Nodes)
	if ownIndex < 0 {
		return nil
	}
	var peers, others, downNodes []*pb.NodeRecord
	for _, node := range slices.Concat(view.Nodes[ownIndex+1:], view.Nodes[:ownIndex]) {
		switch {
		case node.IsRemoved() || view.isSilentPeer(node.Id):
		case view.Peers[node.Id] == ContactAlive:
			peers = append(peers, node)
		case node.IsDown: // The directory may be outdated, so a small cluster asks these too.
			downNodes = append(downNodes, node)
		default:
			others = append(others, node)
		}
	}
	others = dropMostlyDownZones(others, downNodes, view.Nodes[ownIndex].Zone)
	candidates := append(spreadOverZones(append(peers, others...)), downNodes...)
	return candidates[:min(len(candidates), maxCandidateCount)]
}

// dropMostlyDownZones deletes from upNodes each zone, other than ownZone, that has more nodes in
// downNodes. The first nodes of a zone to restart would otherwise become witnesses of the whole
// cluster. It deletes nothing unless ownZone alone has enough candidates.
func dropMostlyDownZones(upNodes, downNodes []*pb.NodeRecord, ownZone string) []*pb.NodeRecord {
	upCounts, downCounts := countByZone(upNodes), countByZone(downNodes)
	if upCounts[ownZone] < maxCandidateCount {
		return upNodes
	}
	return slices.DeleteFunc(upNodes, func(node *pb.NodeRecord) bool {
		return node.Zone != ownZone && downCounts[node.Zone] > upCounts[node.Zone]
	})
}

func countByZone(nodes []*pb.NodeRecord) map[string]int {
	counts := map[string]int{}
	for _, node := range nodes {
		counts[node.Zone]++
	}
	return counts
}

// spreadOverZones orders nodes so that every prefix is spread as evenly as possible over the zones.
// Draining nodes come last. It keeps the first maxCandidateCount active nodes of each zone.
func spreadOverZones(nodes []*pb.NodeRecord) []*pb.NodeRecord {
	var nodesByRank [maxCandidateCount + 1][]*pb.NodeRecord
	zoneCounts := map[string]int{}
	for _, node := range nodes {
		if !node.IsActive() {
			nodesByRank[maxCandidateCount] = append(nodesByRank[maxCandidateCount], node)
		} else if rank := zoneCounts[node.Zone]; rank < maxCandidateCount {
			nodesByRank[rank], zoneCounts[node.Zone] = append(nodesByRank[rank], node), rank+1
		}
	}
	return slices.Concat(nodesByRank[:]...)
}

// listPolledNodes returns the witnesses and the candidates whose entries in View.Responders must be current.
func (s *State) listPolledNodes(view View) (nodeIDs []uint64) {
	if s.needsWitnesses(view) {
		for _, node := range s.listCandidates(view) {
			nodeIDs = append(nodeIDs, node.Id)
		}
	}
	nodeIDs = append(nodeIDs, s.listWitnesses()...)
	slices.Sort(nodeIDs)
	return slices.Compact(nodeIDs)
}

// listWitnesses returns the witnesses of every exclusion, in order.
func (s *State) listWitnesses() (nodeIDs []uint64) {
	for _, e := range s.exclusions {
		nodeIDs = slices.AppendSeq(nodeIDs, maps.Keys(e.witnesses.continuityIDs))
	}
	slices.Sort(nodeIDs)
	return slices.Compact(nodeIDs)
}

// listStampHolders returns the other nodes that should store this node's stamp: its peers, and the nodes whose
// witness it may be. The request tells those a new continuity ID. Their responses reveal a clone at the
// start, also to a node without replicas, which would otherwise learn of it only as a voter.
func (s *State) listStampHolders(view View) []uint64 {
	nodeIDs := slices.Collect(maps.Keys(view.Peers))
	for _, node := range view.Nodes {
		if s.HasPeerStamp(node.Id) && !node.IsRemoved() && !node.IsDown {
			nodeIDs = append(nodeIDs, node.Id)
		}
	}
	return nodeIDs
}
