package planner

import "slices"

// chooseVoterCounts sets the voter counts that the retained nodes can support.
func (m *model) chooseVoterCounts(state State) {
	zoneSizes, spreadCount := map[string]int{}, 0
	for _, n := range state.Nodes {
		if !n.IsEvacuated {
			zoneSizes[n.Zone]++
			spreadCount += toInt(n.Zone == "" || zoneSizes[n.Zone] <= maxVoterCount/2)
		}
	}
	zoneCount := len(zoneSizes) + max(zoneSizes[""]-1, 0)
	m.replicaCount = max(state.ReplicaCount, minVoterCount)
	m.dataVoterCount, m.systemVoterCount, m.maxVotersInZone = minVoterCount, minVoterCount, maxVoterCount
	if spreadCount >= maxVoterCount {
		m.maxVotersInZone = maxVoterCount / 2
	}
	if m.retainedCount >= maxVoterCount {
		m.dataVoterCount = m.replicaCount
		// Voters spread 3-1-1 lose their quorum with one zone, which 1-1-1 do not. A ReplicaCount of 5 accepts that.
		if spreadCount >= maxVoterCount || zoneCount < minVoterCount || m.replicaCount == maxVoterCount {
			m.systemVoterCount = maxVoterCount
		}
	}
}

func (m *model) getVoterCount(p *partition) int {
	if p.isSystem {
		return m.systemVoterCount
	}
	// A write that five voters acknowledge is on three disks, which the loss of nodes must not silently lower.
	if len(p.voters) == m.replicaCount {
		return m.replicaCount
	}
	return m.dataVoterCount
}

// planEnlargement adds voters to p, which has three or four. Four voters tolerate no more failures than three, and
// one more node can cause the failure. So the fourth is added only while all voters are up, together with a fifth
// or else if a fifth can follow, and is removed if none can.
func (m *model) planEnlargement(p *partition) {
	isEven := len(p.voters) > minVoterCount
	switch {
	case !isEven && (m.hasMaintenance || slices.ContainsFunc(p.voters, func(n *node) bool { return n.IsDown || n.IsUnreported })):
		p.isDeferred = true
	case m.canEnlarge(p):
		m.addVoters(p)
	case isEven:
		m.removeFourthVoter(p)
	default:
		p.isDeferred, p.isWithheld = true, !p.isSystem && m.isRepairWithheld(p, nil)
	}
}

func (m *model) addVoters(p *partition) {
	targets := []*node{m.findTarget(p, nil)}
	if targets[0] != nil && m.allowsSecondMove && len(p.voters) == minVoterCount {
		targets = append(targets, m.findFifthVoter(p, targets[0]))
	}
	if slices.ContainsFunc(targets, func(n *node) bool { return n == nil || !m.canReceive(n) }) {
		p.isDeferred = true
		return
	}
	m.move(p, nil, targets[0], "enlargement")
	if len(targets) > 1 {
		m.addSecondMove(p, nil, targets[1])
	}
}

// findFifthVoter returns the target that p would get if it had a voter on fourth, or nil.
func (m *model) findFifthVoter(p *partition, fourth *node) (fifth *node) {
	voters := slices.Clone(p.voters)
	p.leaveCopyset()
	p.enterCopyset(append(slices.Clone(voters), fourth))
	if m.canEnlarge(p) {
		fifth = m.findTarget(p, nil)
	}
	p.leaveCopyset()
	p.enterCopyset(voters)
	return fifth
}

// removeFourthVoter waits until a new controller has learned which nodes have room for a fifth.
func (m *model) removeFourthVoter(p *partition) {
	if !slices.ContainsFunc(m.liveNodes, func(n *node) bool { return n.IsUnreported }) {
		m.move(p, p.findSurplusVoter(), nil, "even voter count")
	}
}

// canEnlarge reports whether there are targets for all voters that p lacks. The first enlargement needs healthy ones.
func (m *model) canEnlarge(p *partition) bool {
	var first *node
	for _, n := range m.liveNodes {
		zoneCount := p.countVotersInZone(nil, n.zone) + toInt(first != nil && first.zone == n.zone)
		if p.hasVoter(n) || n.IsFull || zoneCount >= m.maxVotersInZone || m.lacksHeadroom(p, nil, n) {
			continue
		}
		if len(p.voters) > minVoterCount {
			return true
		}
		if p.isSuitable(nil, n) {
			if first != nil {
				return true
			}
			first = n
		}
	}
	return false
}
