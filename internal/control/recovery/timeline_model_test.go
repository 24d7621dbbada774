package recovery

import (
	"flag"
	"fmt"
	"math/bits"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/protocol/pb"
)

// This model checks that no timeline can serve after one that does not descend from it could. It has no data and no clock:
// a sealed node renews no lease, and the wait for earlier leases precedes the seal. The decision is one step,
// which TestOneOutcomeIsDecided justifies. So is the seal of all present nodes, because a sealed node does nothing.

const (
	maxModelNodeCount  = 5
	maxMembershipCount = 5
	maxAttemptCount    = 3
)

var isDeep = flag.Bool("deep", false, "let any node run the controller and make any small change: 4 minutes and 10 GB")

// nodeSet has bit i set if node i is a member.
type nodeSet uint8

func (s nodeSet) hasNode(index int) bool { return s>>index&1 == 1 }

// timelineRules is zero for the real protocol. Each field removes a protection.
type timelineRules struct {
	acceptsAnyPresentSet, ignoresZones, skipsConfirmation, leasesByNewSetOnly, guardsByNewSetOnly bool
	commitsBeforeAllStore, leavesAfterStoring, continuesFromUndecidedPlan                         bool
}

// modelNode names each attempt, and the timeline that it starts, by its index. Index 0 is the first timeline.
type modelNode struct {
	// attempt is 0 unless the node is sealed.
	timeline, attempt, membershipIndex uint8
	hasStored                          bool
}

type modelAttempt struct {
	base            uint8
	present, stored nodeSet
	outcome         uint8
}

// modelMembership has equal sets once it is confirmed.
type modelMembership struct{ members, formerMembers nodeSet }

type timelineState struct {
	nodes    [maxModelNodeCount]modelNode
	attempts [maxAttemptCount + 1]modelAttempt
	// memberships holds those of timeline 0.
	memberships                   [maxMembershipCount]modelMembership
	newestMembership, lastAttempt uint8
	// servedTimelines has a bit for each timeline that has been able to serve.
	servedTimelines uint8
}

type timelineModel struct {
	timelineRules
	nodeCount, attemptLimit int
	initialMembers          nodeSet
	// changes holds the successive members.
	changes []nodeSet
	zones   [maxModelNodeCount]string
	// canRenew holds the results of pb.LeaseSet.CanRenew, by members and reached nodes.
	canRenew [1 << maxModelNodeCount][1 << maxModelNodeCount]bool
}

func (m *timelineModel) tabulateLeases() {
	for members := range m.canRenew {
		var records []*pb.NodeRecord
		for index := range m.nodeCount {
			if nodeSet(members).hasNode(index) {
				records = append(records, &pb.NodeRecord{Id: uint64(index), Zone: m.zones[index]})
			}
		}
		for reached := range m.canRenew[members] {
			m.canRenew[members][reached] = pb.NewLeaseSet(records).CanRenew(func(nodeID uint64) bool { return nodeSet(reached).hasNode(int(nodeID)) })
		}
	}
}

func (m *timelineModel) blocksLeases(present, members nodeSet) bool {
	if m.ignoresZones {
		return 2*bits.OnesCount8(uint8(present&members)) > bits.OnesCount8(uint8(members))
	}
	return !m.canRenew[members][members&^present]
}

func (m *timelineModel) selectNodes(s timelineState, isSelected func(modelNode) bool) (selected nodeSet) {
	for index, node := range s.nodes[:m.nodeCount] {
		if isSelected(node) {
			selected |= 1 << index
		}
	}
	return selected
}

// canServe reports whether some nodes of timeline renew a lease among themselves. They share their newest membership.
func (m *timelineModel) canServe(s timelineState, timeline uint8) bool {
	running := m.selectNodes(s, func(node modelNode) bool { return node.timeline == timeline && node.attempt == 0 })
	if timeline > 0 {
		return m.canRenew[s.attempts[timeline].present][running]
	}
	for index, membership := range s.memberships[:s.newestMembership+1] {
		reached := running & m.selectNodes(s, func(node modelNode) bool { return int(node.membershipIndex) <= index })
		isKnown := reached&m.selectNodes(s, func(node modelNode) bool { return int(node.membershipIndex) == index }) != 0
		if isKnown && m.canRenew[membership.members][reached] && (m.leasesByNewSetOnly || m.canRenew[membership.formerMembers][reached]) {
			return true
		}
	}
	return false
}

func (m *timelineModel) expandMemberships(s timelineState, visit func(timelineState)) {
	newest := s.memberships[s.newestMembership]
	holders := m.selectNodes(s, func(node modelNode) bool { return node.membershipIndex == s.newestMembership })
	for index, node := range s.nodes[:m.nodeCount] {
		if node.attempt != 0 || node.timeline != 0 {
			continue
		}
		for stored := node.membershipIndex + 1; stored <= s.newestMembership; stored++ {
			next := s
			next.nodes[index].membershipIndex = stored
			visit(next)
		}
		// Any node that has the newest membership may run the controller.
		commitMembership := func(membership modelMembership) {
			next := s
			next.newestMembership++
			next.memberships[next.newestMembership], next.nodes[index].membershipIndex = membership, next.newestMembership
			visit(next)
		}
		switch {
		case !holders.hasNode(index) || (index > 0 && !*isDeep):
		case newest.members != newest.formerMembers:
			if m.skipsConfirmation || (m.blocksLeases(holders, newest.members) && m.blocksLeases(holders, newest.formerMembers)) {
				commitMembership(modelMembership{newest.members, newest.members})
			}
		case int(s.newestMembership) < 2*len(m.changes):
			for members := nodeSet(1); members < 1<<m.nodeCount; members++ {
				changeCount := bits.OnesCount8(uint8(members ^ newest.members))
				if members == m.changes[s.newestMembership/2] || (*isDeep && changeCount > 0 && changeCount <= 3-len(m.changes)) {
					commitMembership(modelMembership{members, newest.members})
				}
			}
		}
	}
}

// sealNodes starts an attempt with present, and reports whether every node has accepted it and the guard has passed.
func (m *timelineModel) sealNodes(s *timelineState, present nodeSet) bool {
	s.lastAttempt++
	base, membershipIndex := uint8(0), uint8(0)
	for index, node := range s.nodes[:m.nodeCount] {
		if present.hasNode(index) {
			base, membershipIndex = max(base, node.timeline), max(membershipIndex, node.membershipIndex)
			if m.continuesFromUndecidedPlan && node.hasStored {
				base = max(base, node.attempt)
			}
		}
	}
	for index, node := range s.nodes[:m.nodeCount] {
		isFree := node.timeline == base && node.attempt == 0
		switch {
		case !present.hasNode(index):
		case !isFree && (!m.continuesFromUndecidedPlan || !node.hasStored || node.attempt != base):
			return false
		default:
			s.nodes[index] = modelNode{timeline: base, attempt: s.lastAttempt, membershipIndex: node.membershipIndex}
		}
	}
	s.attempts[s.lastAttempt] = modelAttempt{base: base, present: present}
	membership := s.memberships[membershipIndex]
	if base > 0 {
		membership = modelMembership{s.attempts[base].present, s.attempts[base].present}
	}
	return m.acceptsAnyPresentSet || (m.blocksLeases(present, membership.members) && (m.guardsByNewSetOnly || m.blocksLeases(present, membership.formerMembers)))
}

// expandState lets every attempt stop at any step, and continue beside later ones.
func (m *timelineModel) expandState(s timelineState, visit func(timelineState)) {
	for timeline := range s.lastAttempt + 1 {
		if m.canServe(s, timeline) {
			s.servedTimelines |= 1 << timeline
		}
	}
	m.expandMemberships(s, visit)
	for present := nodeSet(1); present < 1<<m.nodeCount && int(s.lastAttempt) < m.attemptLimit; present++ {
		if next := s; m.sealNodes(&next, present) {
			visit(next)
		}
	}
	for index, node := range s.nodes[:m.nodeCount] {
		if node.attempt == 0 {
			continue
		}
		attempt, next := s.attempts[node.attempt], s
		if !node.hasStored || attempt.outcome == uint8(abort) || m.leavesAfterStoring {
			next.nodes[index].attempt, next.nodes[index].hasStored = 0, false
			visit(next)
		}
		switch next = s; {
		case !node.hasStored:
			next.nodes[index].hasStored = true
			next.attempts[node.attempt].stored |= 1 << index
			visit(next)
		case attempt.outcome == uint8(commit):
			next.nodes[index] = modelNode{timeline: node.attempt, membershipIndex: node.membershipIndex}
			visit(next)
		case attempt.outcome == uint8(undecided):
			next.attempts[node.attempt].outcome = uint8(abort)
			visit(next)
			if attempt.stored == attempt.present || m.commitsBeforeAllStore {
				next.attempts[node.attempt].outcome = uint8(commit)
				visit(next)
			}
		}
	}
}

func (m *timelineModel) findViolation(s timelineState) string {
	servedTimelines := s.servedTimelines
	for timeline := range s.lastAttempt + 1 {
		if m.canServe(s, timeline) {
			servedTimelines |= 1 << timeline
		}
	}
	for timeline := range s.lastAttempt + 1 {
		ancestors := uint8(1)
		for ancestor := timeline; ancestor != 0; ancestor = s.attempts[ancestor].base {
			ancestors |= 1 << ancestor
		}
		if others := servedTimelines &^ ancestors; others != 0 && m.canServe(s, timeline) {
			return fmt.Sprintf("timeline %d can serve after timeline %d could", timeline, bits.TrailingZeros8(others))
		}
	}
	return ""
}

func TestOneTimelineServes(t *testing.T) {
	attempts := timelineModel{nodeCount: 5, attemptLimit: 2, initialMembers: 0b11111}
	threeAttempts := timelineModel{nodeCount: 4, attemptLimit: 3, initialMembers: 0b1111}
	zones := timelineModel{nodeCount: 5, attemptLimit: 1, initialMembers: 0b11111, changes: []nodeSet{0b11101}, zones: [...]string{"a", "a", "a", "b", "c"}}
	joins := timelineModel{nodeCount: 5, attemptLimit: 1, initialMembers: 0b00111, changes: []nodeSet{0b11111}}
	twoChanges := timelineModel{nodeCount: 4, attemptLimit: 1, initialMembers: 0b0111, changes: []nodeSet{0b1011, 0b1001}}
	joinAndAttempts := timelineModel{nodeCount: 4, attemptLimit: 2, initialMembers: 0b0111, changes: []nodeSet{0b1111}}
	for name, test := range map[string]struct {
		model timelineModel
		rules timelineRules
	}{
		"two attempts":                       {attempts, timelineRules{}},
		"three attempts":                     {threeAttempts, timelineRules{}},
		"zones":                              {zones, timelineRules{}},
		"joins":                              {joins, timelineRules{}},
		"two changes":                        {twoChanges, timelineRules{}},
		"a change and two attempts":          {joinAndAttempts, timelineRules{}},
		"defect/no guard":                    {attempts, timelineRules{acceptsAnyPresentSet: true}},
		"defect/guard ignores zones":         {zones, timelineRules{ignoresZones: true}},
		"defect/unconfirmed membership":      {joins, timelineRules{skipsConfirmation: true}},
		"defect/lease by the new set":        {joins, timelineRules{leasesByNewSetOnly: true}},
		"defect/guard by the new set":        {joins, timelineRules{guardsByNewSetOnly: true}},
		"defect/commit before all store":     {attempts, timelineRules{commitsBeforeAllStore: true}},
		"defect/node leaves a stored plan":   {attempts, timelineRules{leavesAfterStoring: true}},
		"defect/undecided plan is continued": {attempts, timelineRules{continuesFromUndecidedPlan: true}},
	} {
		t.Run(name, func(t *testing.T) {
			m := test.model
			m.timelineRules = test.rules
			m.tabulateLeases()
			initial := timelineState{memberships: [maxMembershipCount]modelMembership{{m.initialMembers, m.initialMembers}}}
			violation := searchStates(t, initial, m.expandState, m.findViolation)
			require.Equal(t, test.rules != timelineRules{}, violation != "", "violation: %q", violation)
		})
	}
}
